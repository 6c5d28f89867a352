"""Between a failover and the rejoin, the old writer's broker is drained to a new one and retired. `lost` must be complete if
that broker had only been killed, and must not be if it had lost power."""

import json
import subprocess
from pathlib import Path

from books import address, answer, brief, other, stop_mirroring
from lib import JARS, PROGRAMS, main, named, need, pair, until, write
from synchronous import await_zero_loss


def replace_broker(p, cluster):
    p.act("add-broker", cluster)
    old, new = json.load(open(f"{p.folder}/sandbox.json"))["clusters"][cluster]["brokers"]
    servers = p.layout["clusters"][cluster]["direct"] = f"127.0.0.1:{new['ports']['DIRECT']}"
    setattr(p, cluster, servers)
    # The other cluster lists this one's brokers every 10 s, and must hear of the new one while it can still ask the old.
    advertised, peer = f"127.0.0.1:{new['ports']['RELAY']}".encode(), Path(p.folder, other(cluster))
    until(
        lambda: any(advertised in file.read_bytes() for file in peer.glob("**/__cluster_metadata-0/*.log")),
        "the other cluster knows the new broker",
    )
    drain = [f"{PROGRAMS}/Drain.java", servers, str(new["id"])]
    subprocess.run(["java", "-cp", JARS, *drain], check=True, capture_output=True, timeout=180)
    p.act("stop", f"{cluster}/{old['id']}")


def lose_records(p, writer, fault):
    await_zero_loss(p)
    stop_mirroring(p, writer)
    write(address(p, writer), "orders", named(writer, 0, 5))
    p.act(fault, writer)
    p.command("failover", address(p, other(writer)), "--accept-loss")
    p.act("heal", writer)
    p.act("start", writer)
    replace_broker(p, writer)
    p.command("rejoin", address(p, writer))
    return answer("lost", "--bootstrap-server", p.west, "--peer-bootstrap-server", p.east)


def check():
    with pair("--mode", "sync") as p:
        p.topics(orders=1)
        code, report = lose_records(p, "east", "kill")
        need((code, report.get("records")) == (0, 5), f"after a kill, lost gives {brief(report)}")
        code, report = lose_records(p, "west", "power-loss")
        need(report.get("complete") is False, f"after a loss of power, lost gives {brief(report)}")
        return "a retired broker's word outlasts it, and so does its doubt"


main(check)
