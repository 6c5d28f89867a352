"""Stalls one thread of a node. Import it before the sandbox starts."""

import os
from pathlib import Path

from lib import Java, until

os.environ["TWINLOG_SANDBOX_JVM_OPTION"] = (
    "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0"
)


class Hold(Java):
    """The first thread to enter the method with classes on its stack that match `callers`. The class must have been loaded."""

    def __init__(self, p, node, name, method, callers=""):
        super().__init__(p, "hold", "Hold", Path(node["dir"], "pid").read_text().split()[0], name, method, callers)
        until(lambda: "armed" in self.lines, "a breakpoint")

    def wait(self):
        until(lambda: "held" in self.lines, "a thread at the breakpoint")

    def release(self):
        self.tell("")
        self.process.wait(60)
