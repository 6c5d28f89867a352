"""An ID that last wrote an unlinked topic starts again behind a cut line, as a bystander must be able to. After a lossless
failover the instance that it has fenced comes to the new writer first, with a linked topic. It must not commit.
Only an ID that the link names waits for it."""

from coordinators import ONE_LOG, instance, is_silent
from lib import main, need, pair, read, until
from pipelines import link_some_topics
from settling import Payer


def check():
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        link_some_topics(p, "--degrade-after", "never", "--transactional-ids", "named")
        fenced = Payer(p.east, "payer", 1, "output").pay()
        Payer(p.east, "named", 1, "output").pay()
        until(lambda: len(read(p.east, "output")) == 2, "their markers")
        # A linked write waits until all of that log has crossed.
        Payer(p.east, "other", 1, "linked").pay()
        p.lag()
        Payer(p.east, "payer", 1, "output")
        waits = is_silent(lambda seconds: instance(p, "named").init_transactions(5 * seconds))
        need(waits, "an ID that the link names has started without the standby")
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        fenced.move(p.west)
        if fenced.add("linked") == 0:
            until(lambda: fenced.produce("linked", 0) == 0, "its record")
            need(fenced.finish(True) != 0, "the fenced instance has committed")
        return "it stays fenced"


main(check, known="^the fenced instance has committed")
