"""An ID that last wrote an unlinked topic starts again behind a cut line, as a bystander must be able to. After a lossless
failover the instance that it has fenced comes to the new writer first, with a linked topic. It must not commit."""

from coordinators import ONE_LOG
from lib import main, need, pair, read, until
from pipelines import link_some_topics
from settling import Payer


def check():
    with pair("--combined", "--no-link", *ONE_LOG) as p:
        link_some_topics(p, "--degrade-after", "never")
        fenced = Payer(p.east, "payer", 1, "output").pay()
        until(lambda: read(p.east, "output"), "its marker")
        # A linked write waits until all of that log has crossed.
        Payer(p.east, "other", 1, "linked").pay()
        p.lag()
        Payer(p.east, "payer", 1, "output")
        report, _ = p.fail_over()
        need(report["lossless"], f"inconclusive: {report['doubt']}")
        fenced.move(p.west)
        if fenced.add("linked") == 0:
            until(lambda: fenced.produce("linked", 0) == 0, "its record")
            need(fenced.finish(True) != 0, "the fenced instance has committed")
        return "it stays fenced"


main(check, known="^the fenced instance has committed")
