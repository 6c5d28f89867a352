"""After a lossless failover, Java producers of transaction version 1 abort once, also those that ask for no new epoch: one
whose send fails inside its commit although the batch had crossed, and one that aborts by choice and then loses its coordinator."""

import signal

from lib import main, need, pair, read, until
from nodes import restart
from synchronous import high_watermark, is_stored, make_synchronous
from txns import JAVA_3, Txns

PATIENT = "transaction.timeout.ms=600000 max.block.ms=600000 delivery.timeout.ms=600000"


def check():
    with pair() as p:
        p.topics(crossed=1, chosen=1)
        make_synchronous(p, "never")
        java = Txns(p, jars=JAVA_3)
        for name in ("crossed", "chosen"):
            java.must(f"{name} init {name} {PATIENT}")
            need(java.run(name, name, "before") == "committed", "inconclusive: the first commit")
            java.must(f"{name} begin", f"{name} send {name} half")

        p.act("cut", "west", "--to", "east")
        java.must("crossed queue crossed unanswered")
        java.start("crossed commit")
        until(lambda: is_stored(p, "crossed", b"unanswered", "west"), "the batch crosses")
        # Before the marker, its retry would be answered as a repeat.
        java.process.send_signal(signal.SIGSTOP)
        report, cuts = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        until(lambda: high_watermark(p.west, "crossed") > cuts["crossed", 0], "the abort's marker")
        java.process.send_signal(signal.SIGCONT)

        need(java.answer().startswith("TransactionAbortable"), "the open transaction was not abortable")
        java.must("crossed abort", "chosen abort")
        failed = [
            f"crossed {value}" for value in ("again", "next") if java.run("crossed", "crossed", value) != "committed"
        ]
        restart(p, "west")
        failed += [
            f"chosen {value}" for value in ("again", "next") if java.run("chosen", "chosen", value) != "committed"
        ]
        need(not failed, f"began after an abort, and failed too: {failed}")
        for topic in ("crossed", "chosen"):
            until(lambda: "next" in read(p.west, topic), "the last marker")
            need(read(p.west, topic) == ["before", "again", "next"], f"{topic} has {read(p.west, topic)}")
        return "each aborted once"


main(check, mode="async")
