"""The writer loses one marker of an acknowledged commit, and the producer's next transaction writes to that partition. Kafka
takes the two for one, so a lossless failover aborts that part of the commit with the open transaction. CONTROL=1 has no
failover: the producer aborts on the writer, with the same result."""

from lib import CONTROL, main, need, pair, read, until, write
from markers import Unmarked
from restores import accept_loss
from synchronous import await_zero_loss, make_synchronous


def check():
    with pair("--combined") as p:
        make_synchronous(p, "1s")
        joined = Unmarked(p, "joined", 2)
        joined.commit()
        until(lambda: read(p.west, "joined") == read(p.west, joined.whole) == ["r0"], "the markers cross")
        # It is answered only once the coordinator has completed the commit.
        need(joined.payer.start() == 0, "inconclusive: the commit was not completed")
        p.act("kill", "east")
        joined.lose_marker()
        p.act("start", "east")
        accept_loss(p, "joined-0")
        until(lambda: joined.lacks_marker("west"), "the standby drops the marker")
        joined.go_on("joined")
        await_zero_loss(p)
        if CONTROL:
            need(joined.payer.abort(p.east) == 0, "inconclusive: it cannot abort")
        else:
            report, _ = p.fail_over()
            need(report["lossless"], f"inconclusive: {report['doubt']}")

        writer = p.east if CONTROL else p.west
        write(writer, "joined", ["end"])
        until(lambda: "end" in read(writer, "joined"), "the end of both transactions")
        kept = read(writer, "joined")
        need(kept == ["r0", "end"], f"the commit is torn: {kept}")
        return "the commit is whole"


main(check, known=r"the commit is torn: \['end'\]", mode="async")
