"""A topic of 10 MB is added to a default link under a throttle of 50 KB/s. Its first copy should take minutes."""

import time
from pathlib import Path

from lib import main, need, pair, write
from linking import await_ready, create_topics, link
from nodes import nodes


def check():
    with pair("--combined", "--no-link") as p:
        create_topics(p, "t", "large")
        link(p, "main", "--topics", "t", "--mode", "sync")
        write(p.east, "large", ["x" * 10_000] * 1000, **{"batch.size": 50_000})
        await_ready(p.west, "main")
        p.command("link alter", p.east, "--topics", "t|large", "--throttle", 50_000)
        time.sleep(3)
        copied = sum(file.stat().st_size for file in Path(nodes(p, "west")[0]["log_dir"]).glob("large-0/*.log"))
        need(copied < 5_000_000, f"{copied} bytes crossed in seconds")
        need(copied < 1_000_000, f"the answers under way overdrew the limit: {copied} bytes crossed")
        return f"the throttle let {copied} bytes cross"


main(check, known="the answers under way overdrew", race=True)
