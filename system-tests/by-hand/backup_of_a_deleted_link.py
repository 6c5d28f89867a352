"""West takes over and is backed up. East is installed again, and the link is deleted and made again. After a failover to
east, west's backup must take no writes behind a cut line. Then east, which started with the first link's ID, must outlast the
second link's deletion."""

from lib import expect, main, named, pair, until, write
from linking import create_topics
from nodes import acknowledged, checked, configure, nodes
from synchronous import await_zero_loss


def link_again(p):
    east, west = (p.layout["clusters"][name] for name in ("east", "west"))
    p.command("link delete", p.west)
    addresses = "--writer", west["peer"], "--standby", east["peer"]
    witness = "--witness", west["witness_url"], "--standby-witness", east["witness_url"]
    made = p.command("link create", p.west, *addresses, *witness, "--follow-listener", "CLIENTS")
    for node in nodes(p, "east") + nodes(p, "west"):
        configure(node, {"link.id": made["id"]}, "twinlog.properties")
    until(lambda: checked(p.east)[0] == 0, "check passes", 180)
    await_zero_loss(p)


def check():
    with pair("--combined", rtt_ms=10, link_id=True) as p:
        create_topics(p, "t")
        write(p.east, "t", named("a", 0, 10))
        await_zero_loss(p)
        p.fail_over()
        p.act("backup", "west")
        p.act("rebuild", "east")
        p.act("start", "east")
        link_again(p)
        p.act("kill", "west")
        p.command("failover", p.east)

        p.act("restore", "west")
        p.act("cut", "west", "--to", "east")
        p.lag()
        p.act("start", "west")
        expect(acknowledged(p.east, "t", 30), "inconclusive: the writer takes no write")
        expect(not acknowledged(p.west, "t", 20), "both clusters take writes")

        p.act("kill", "west")
        p.command("link delete", p.east)
        expect(acknowledged(p.east, "t", 30), "the deletion has closed the writer")
        return "one writer, which outlasts its link"


main(check)
