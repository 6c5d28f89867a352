"""The writer's driver and controller are frozen, and its other broker answers. No command may take it for dead."""

from lib import attempt, main, need, pair
from nodes import nodes


def check():
    with pair(brokers=2) as p:
        p.topics(orders=1)
        p.settle()
        p.act("kill", "witness")
        p.act("pause", f"east/{p.layout['clusters']['east']['controllers'][0]['id']}")
        p.act("pause", f"east/{nodes(p, 'east')[0]['id']}")
        for command in (["failover", "--depose-live-writer"], ["link", "delete"]):
            done = attempt(*command, "--bootstrap-server", p.west, "--vouch-peer-dead")
            need(
                done.returncode == 1 and "alive, but" in done.stderr,
                f"a vouched {command} exited {done.returncode} while the writer answers: {done.stderr[-200:]}",
            )
        p.act("kill", "east")
        p.command("failover", p.west, "--vouch-peer-dead")
        return "the word counted only once the writer was dead"


main(check, mode="async")
