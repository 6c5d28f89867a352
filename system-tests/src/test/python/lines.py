"""What the applications print. JavaApplication.java describes their arguments and these lines."""

import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

PARTITIONS = 6
PAUSE_S = 0.02
# For the libraries that can wait for ever once they have lost their transaction coordinator.
DEADLINE_S = 20
Settings = dict[str, Any]
output = threading.Lock()


def say(*words: object) -> None:
    with output:
        print(time.time_ns() // 1_000_000, *words, flush=True)


def run(*roles: Callable[[str, Settings], None]) -> None:
    """Runs each role on a thread of its own, until standard input ends."""
    name = sys.argv[1]
    settings: Settings = dict(argument.split("=", 1) for argument in sys.argv[2:])
    threading.excepthook = lambda crash: say("failed", crash.thread, repr(crash.exc_value))
    for role in roles:
        threading.Thread(target=role, args=(name, settings), daemon=True).start()
    sys.stdin.read()
    os._exit(0)
