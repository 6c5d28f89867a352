"""Runs what the Helm chart and the Strimzi example would give their containers, as processes: the witness's command and
settings, and the agent's settings, all with PEM files. A secured pair must link and fail over with them."""

import os
import re
import shlex
import subprocess
from pathlib import Path

from lib import TWINLOG, main, need, pair, until
from nodes import nodes
from rights import PASSWORD, crossed, direct, linked, reads, topic
from secured import Keys

ROOT = Path(__file__).resolve().parents[6]
VALUES = ("image=twinlog", "tlsSecret=tls", r"clientSubjects=CN=\\w*(east|west).*")


def render(*values):
    flags = [f"--set={value}" for value in values]
    command = [ROOT / ".tools/helm/bin/helm", "template", "judge", ROOT / "deploy/witness", *flags]
    return subprocess.run(command, capture_output=True, text=True)


def secret(keys, folder, identity, **trusted):
    """Fills a folder as Kubernetes mounts a Secret."""
    folder.mkdir(parents=True)
    stores = {"tls.key": (f"{identity}.key", "-nocerts"), "tls.crt": (f"{identity}.key", "-nokeys")}
    stores |= {f"{name.replace('_', '-')}.crt": (f"{store}.trust", "-nokeys") for name, store in trusted.items()}
    for name, (store, part) in stores.items():
        source = ["-in", f"{keys.dir}/{store}.p12", "-passin", "stdin"]
        subprocess.run(
            ["openssl", "pkcs12", *source, "-nodes", part, "-out", folder / name],
            input=keys.secret,
            text=True,
            check=True,
        )


def mount_for_brokers(p, keys, cluster):
    folder = Path(p.folder) / f"mount-{cluster}"
    secret(keys, folder, cluster, peer_ca="clusters", witness_ca="witness")
    file = Path(nodes(p, cluster)[0]["dir"]) / "twinlog.properties"
    login = next(line for line in file.read_text().splitlines() if "jaas" in line)
    example = (ROOT / "deploy/strimzi/twinlog.properties").read_text()
    (folder / "next").write_text(f"{example.replace('/mnt/twinlog', str(folder))}{login}\nlink.id=none\n")
    (folder / "next").replace(file)


def container(p, keys):
    """The witness's script, with its files in the sandbox and the address of the sandbox's own witness."""
    chart = render(*VALUES)
    need(chart.returncode == 0, f"the chart does not render: {chart.stderr}")
    mounts = Path(p.folder) / "mount-witness"
    text = chart.stdout.replace("/etc/twinlog", str(mounts))
    secret(keys, mounts / "tls", "witness", ca="clusters")
    (mounts / "settings").mkdir()
    (mounts / "settings/witness.properties").write_text("\n".join(re.findall(r"^ +((?:ssl|client)\..*)", text, re.M)))
    script = re.search(r'\[ "\$POD".*\n.*', text)[0].replace("exec twinlog", f"exec {shlex.quote(str(TWINLOG))}")
    return ["sh", "-c", script.replace("0.0.0.0:9470", f"127.0.0.1:{p.layout['witness'].rpartition(':')[2]}")]


def check():
    need("replicas" in render(*VALUES, "replicas=2").stderr, "the chart takes a number of replicas")
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        command = container(p, keys)
        p.act("kill", "witness")
        second = subprocess.run(
            command, env={**os.environ, "POD": "judge-1"}, capture_output=True, text=True, timeout=60
        )
        need(second.returncode == 1 and "once" in second.stderr, f"a second pod gives {second}")
        witness = subprocess.Popen(command, env={**os.environ, "POD": "judge-0"}, stdout=subprocess.PIPE, text=True)
        try:
            need("https://" in witness.stdout.readline(), "the witness does not start")
            for cluster in ("east", "west"):
                mount_for_brokers(p, keys, cluster)
            topic(keys, "east", "eu.pay", ["payment"])
            keys.set_password("east", "alice", PASSWORD)
            keys.grant("east", "alice", "TOPIC", "eu.pay", "READ")
            linked(keys, "eu", "east", "west", "--mode", "sync")
            crossed(keys, "alice")
            west = (direct(keys, "west"), *keys.operator)
            until(lambda: p.command("status", *west)["protection"] == "zero-loss", "protection")
            p.act("kill", "east")
            p.command("failover", *west, "--accept-loss")
            need(reads(keys, "west", "alice", "eu.pay") == "payment", "the new writer lacks the payment")
        finally:
            witness.kill()
        return "linked and failed over with PEM files"


main(check, mode="async")
