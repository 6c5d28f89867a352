"""Drives Txn.java."""

import os
import time

from lib import JARS, PROGRAMS, Java, need, say

OLDER = os.path.abspath(f"{PROGRAMS}/../../../../../target/older-clients")
JAVA_3 = f"{OLDER}/java_3_9.jar:{OLDER}/slf4j-api.jar"


class Txns(Java):
    def __init__(self, p, name="txn", jars=JARS, servers=None):
        super().__init__(p, name, "Txn", servers or p.clients, jars=jars)

    def start(self, order):
        self.asked, self.order = len(self.lines), order
        self.tell(order)

    def answer(self):
        end = time.monotonic() + 130
        while len(self.lines) <= self.asked:
            need(time.monotonic() < end, f"no answer to {self.order}")
            time.sleep(0.01)
        say(self.order, "->", self.lines[self.asked][:160])
        return self.lines[self.asked]

    def ask(self, order):
        self.start(order)
        return self.answer()

    def must(self, *orders):
        for order in orders:
            need(self.ask(order) == "ok", f"inconclusive: {order}: {self.lines[-1]}")

    def run(self, name, topic, value):
        """One transaction, as in the javadoc's loop: "committed", "aborted" or "fatal"."""
        if all(self.ask(f"{name} {order}") == "ok" for order in ("begin", f"send {topic} {value}", "commit")):
            return "committed"
        return "aborted" if self.ask(f"{name} abort") == "ok" else "fatal"
