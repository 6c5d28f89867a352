"""The standby goes down, and an empty cluster on other machines replaces it. Then the old one comes back. The new one stalls,
the writer dies, and a failover that is called lossless must have every acknowledged record.

By default the new cluster has the old one's ID and address, as behind an alias. With MOVED=1 its
address is new. With NEW_ID=1 so is its ID, and the link is disarmed meanwhile."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

from lib import JARS, RELEASE, attempt, comes_true, main, need, pair, read, until
from linking import create_topics
from nodes import SPARE, Gateway, acknowledged, checked, nodes, pids
from synchronous import await_zero_loss, is_stored, protection

NEW_ID = bool(os.environ.get("NEW_ID"))
MOVED = NEW_ID or bool(os.environ.get("MOVED"))
JAVA = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{RELEASE}/lib/slf4j-simple-1.7.36.jar:{JARS}"]
SHIFT = 100


def install(p, west):
    """West's settings, on other ports and an empty disk."""
    home = Path(west["dir"].replace("/west/", "/north/"))
    home.mkdir(parents=True)
    text = Path(west["dir"], "server.properties").read_text().replace("/west/", "/north/")
    text = text.replace(str(west["ports"]["RELAY"]), str(west["ports"]["PEER"]))
    settings = home / "server.properties"
    settings.write_text(re.sub(r"(127\.0\.0\.1\\?:)(\d+)", lambda found: f"{found[1]}{int(found[2]) + SHIFT}", text))
    cluster = "AAAAAAAAAAAAAAAAAAnrtA" if NEW_ID else p.layout["clusters"]["west"]["cluster_id"]
    subprocess.run([*JAVA, "kafka.tools.StorageTool", "format", "-t", cluster, "-c", settings], capture_output=True)
    agent = f"-javaagent:{RELEASE}/twinlog-agent.jar={west['dir']}/twinlog.properties"
    log = open(home / "node.log", "w")
    return subprocess.Popen([*JAVA, agent, "kafka.Kafka", settings], stdout=log, stderr=log), home / "node.log"


def stage(p, process, north, replace):
    done = attempt("link", "replace-standby", "--bootstrap-server", p.east, *replace)
    if done.returncode:
        need("--vouch-peer-dead" in done.stderr, f"inconclusive: {done.stderr}")
        need(not NEW_ID, "a disarmed link's replacement is refused")
        return "the operator is asked to vouch that the old standby never returns"
    if NEW_ID:
        until(lambda: attempt("link", "arm", "--bootstrap-server", p.east).returncode == 0, "an armed link")
    p.command("rejoin", north)

    def protects():
        return checked(north)[0] == 0 and protection(p, north) == protection(p, p.east) == "zero-loss"

    until(protects, "the new standby protects", 120)
    p.act("start", "west")
    confirmed = acknowledged(p.east, "t", 60)
    until(
        lambda: "replaced: " in checked(p.west)[1] or is_stored(p, "t", b"x", "west"),
        "the old standby meets the writer",
    )
    comes_true(protects)
    process.send_signal(signal.SIGSTOP)
    # The first may lie in the stalled cluster's socket.
    for _ in range(20):
        if not (offset := acknowledged(p.east, "t", 2)):
            break
        confirmed += offset
    for pid in pids(p, "east"):
        os.kill(pid, signal.SIGKILL)
    process.send_signal(signal.SIGCONT)
    until(lambda: "peer-silent" in checked(north)[1], "the writer is missed")
    report = json.loads(attempt("failover", "--bootstrap-server", north, "--accept-loss", "--json").stdout)
    need("lossless" in report, f"inconclusive: {report}")
    kept = len(read(north, "t"))
    need(
        not report["lossless"] or kept > max(confirmed), f"a lossless failover kept {kept} of {len(confirmed)} records"
    )
    need(checked(p.west)[0] != 0, "the old standby calls itself ready")
    return f"{len(confirmed)} records were acknowledged, and {kept} kept; lossless: {report['lossless']}"


def check():
    with pair("--combined", rtt_ms=10) as p:
        [west] = nodes(p, "west")
        alias = Gateway(SPARE, west["ports"]["PEER"])
        p.command("link alter", p.east, "--peer", f"127.0.0.1:{SPARE}")
        create_topics(p, "t")
        await_zero_loss(p)
        if NEW_ID:
            p.command("link disarm", p.east)
        alias.close()
        p.act("kill", "west")
        process, log = install(p, west)
        try:
            until(lambda: "Kafka Server started" in log.read_text(), "the new cluster", 150)
            replace = ["--writer", p.layout["clusters"]["east"]["peer"]]
            if MOVED:
                replace += ["--standby", f"127.0.0.1:{west['ports']['PEER'] + SHIFT}"]
            else:
                Gateway(SPARE, alias.to + SHIFT)
            return stage(p, process, f"127.0.0.1:{west['ports']['DIRECT'] + SHIFT}", replace)
        finally:
            process.kill()


main(check)
