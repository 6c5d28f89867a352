"""The agent is removed from a former standby as the manual says, and applications use it as plain Kafka on the listener that
had followed the link. When the agent is installed again, that listener must go on taking writes."""

import os

from lib import admin, attempt, main, need, pair, until, write
from nodes import acknowledged, nodes


def roll(p, agent):
    west = p.layout["clusters"]["west"]
    for node in west["controllers"] + west["brokers"]:
        p.act("stop", f"west/{node['id']}")
        # A sandbox's node loads the agent if it has this file.
        file = f"{node['dir']}/twinlog.properties"
        os.rename(*((f"{file}.off", file) if agent else (file, f"{file}.off")))
        p.act("start", f"west/{node['id']}")


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", ["a"])
        p.settle()
        p.command("link delete", p.east)
        client = admin(p.west)
        until(lambda: attempt("link", "describe", "--bootstrap-server", p.west).returncode != 0, "the link is gone")
        for done in client.delete_topics(["__twinlog_history", "__twinlog_quarantine"]).values():
            done.result(30)
        listed = attempt("permissions", "--bootstrap-server", p.west)
        clients = f"127.0.0.1:{nodes(p, 'west')[0]['ports']['CLIENTS']}"
        need(not acknowledged(clients, "t", 3), "the listener is open before the agent has gone")
        roll(p, False)
        need(acknowledged(clients, "t", 60), "inconclusive: plain Kafka takes no write")
        roll(p, True)
        need(acknowledged(p.west, "t", 60), "inconclusive: the broker is not up")
        need(acknowledged(clients, "t", 30), "with the agent back and no link, the listener takes no write")
        need(listed.returncode == 0, f"with nothing to mend, the removal's third step fails: {listed.stderr}")
        return "writes went on"


main(check)
