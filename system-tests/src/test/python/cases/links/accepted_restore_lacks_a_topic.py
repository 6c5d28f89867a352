"""The writer comes back from a backup that is older than two of its topics. Nobody deleted them, so their records must go
to the standby's quarantine: one's at `link accept-deletion`, and the other's at `link accept-restore`."""

import base64
import json
import time

from deleting import kept_copies, topic_names
from lib import attempt, main, missing, named, need, pair, until, write
from nodes import checked
from synchronous import await_zero_loss


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.topics(payments=1)
        await_zero_loss(p)
        p.act("backup", "east")
        time.sleep(3)
        p.topics(refunds=1, fees=1)
        written = {topic: named(topic, 0, 50) for topic in ("payments", "refunds", "fees")}
        for topic, values in written.items():
            write(p.east, topic, values)
        p.settle()
        p.act("restore", "east")
        p.act("start", "east")
        until(lambda: all("writer-restored" in checked(side)[1] for side in (p.east, p.west)), "the restore is noticed")
        p.command("link accept-deletion", p.west, "--topic", "fees")
        p.command("link accept-restore", p.east)
        until(lambda: "refunds" not in topic_names(p.west), "the standby follows the restored writer")
        await_zero_loss(p)
        exported = attempt("quarantine", "export", "--bootstrap-server", p.west).stdout.splitlines()
        saved = [base64.b64decode(json.loads(line)["value"]).decode() for line in exported]
        gone = {topic: missing(values, saved) for topic, values in written.items()}
        need(not any(gone.values()), f"not in quarantine: {gone}")
        need(not kept_copies(p, p.west), "a topic that nobody deleted is listed as deleted")
        return "all that the writer lacked is in quarantine"


main(check)
