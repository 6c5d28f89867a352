"""Tiered topics, the sandbox's remote stores, and an S3 server for them."""

import glob
import json
import os
import secrets
import subprocess
import tempfile
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress

from confluent_kafka import Producer

from lib import BASE, QUIET, need, until
from nodes import configure, nodes

ROOT = os.path.abspath(f"{__file__}/../../../../../../..")
WEED = f"{ROOT}/.tools/seaweedfs/bin/weed"
TIERED = {"remote.storage.enable": "true", "retention.ms": "-1", "local.retention.ms": "1"}
RESERVE = "internal.tiered.reserve.percent"
# The sandbox leaves these of its 200 ports free.
PORTS = {
    f"{part}.port{kind}": BASE + 180 + 2 * i + j
    for i, part in enumerate(("master", "volume", "filer", "s3"))
    for j, kind in enumerate(("", ".grpc"))
}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ask_filer(path, method="GET"):
    url = f"http://127.0.0.1:{PORTS['filer.port']}{path}"
    with DIRECT.open(
        urllib.request.Request(url, method=method, headers={"Accept": "application/json"}), timeout=10
    ) as got:
        return got.read()


def has_buckets():
    with suppress(OSError):
        for bucket in ("east", "west"):
            with suppress(urllib.error.HTTPError):
                ask_filer(f"/buckets/{bucket}/", "POST")
        return len(json.loads(ask_filer("/buckets/"))["Entries"] or []) >= 2
    return False


def objects(cluster, topic):
    """The names of a topic's segments in a cluster's bucket."""
    folders = [each["FullPath"] for each in json.loads(ask_filer(f"/buckets/{cluster}/"))["Entries"] or []]
    found = []
    for folder in folders:
        if os.path.basename(folder).startswith(f"{topic}-0-"):
            with suppress(urllib.error.HTTPError):
                found += [each["FullPath"] for each in json.loads(ask_filer(f"{folder}/?limit=10000"))["Entries"] or []]
    return {name for name in found if name.endswith(".log")}


@contextmanager
def s3():
    """Runs SeaweedFS on loopback, with a bucket for each cluster. Gives the options of a sandbox that uses it."""
    need(os.path.exists(WEED), f"inconclusive: {WEED} is missing; .ci/run installs it")
    keys = {"accessKey": "sandbox", "secretKey": secrets.token_hex(16)}
    with tempfile.TemporaryDirectory(prefix="s3-") as folder, open(f"{folder}/weed.log", "w") as log:
        with open(f"{folder}/s3.json", "w") as file:
            json.dump({"identities": [{"name": "sandbox", "credentials": [keys], "actions": ["Admin"]}]}, file)
        flags = {
            **PORTS,
            "dir": folder,
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 64,
            "volume.max": 50,
            "volume.minFreeSpace": "100MiB",
            "filer.localSocket": f"{folder}/filer.sock",
            "s3": "true",
            "s3.ip.bind": "127.0.0.1",
            "s3.config": f"{folder}/s3.json",
            "s3.iam": "false",
            "s3.port.iceberg": 0,
            "s3.localSocket": f"{folder}/s3.sock",
        }
        command = [WEED, "server", *(f"-{name}={value}" for name, value in flags.items())]
        server = subprocess.Popen(command, cwd=folder, env={"HOME": folder}, stdout=log, stderr=log)
        try:
            until(lambda: server.poll() is not None or has_buckets(), "the S3 server", 120)
            need(server.poll() is None, f"inconclusive: the S3 server ended: {open(log.name).read()[-2000:]}")
            jars = [*glob.glob(f"{os.environ['RELEASE']}/lib/twinlog-*.jar"), f"{ROOT}/lab/target/s3-libs/*"]
            settings = {
                "remote.log.storage.manager.class.name": "io.twinlog.lab.sandbox.store.S3Store",
                "remote.log.storage.manager.class.path": os.pathsep.join(jars),
                "rsm.config.port": PORTS["s3.port"],
                "rsm.config.access.key": keys["accessKey"],
                "rsm.config.secret.key": keys["secretKey"],
            }
            yield [f"--set={name}={value}" for name, value in settings.items()]
        finally:
            server.kill()
            server.wait()


def store(p, cluster, delay_ms=0, fail_percent=0):
    p.act("store", cluster, "--delay-ms", delay_ms, "--fail-percent", fail_percent)


def store_calls(p):
    return {name: len(contents(f"{p.folder}/{name}/store/calls").split()) for name in ("east", "west")}


def reserve(p, cluster, percent):
    """With 100 every disk counts as nearly full."""
    for node in nodes(p, cluster):
        configure(node, {RESERVE: percent}, "twinlog.properties")


def contents(pattern):
    found = b""
    for name in glob.glob(pattern):
        with suppress(FileNotFoundError), open(name, "rb") as file:
            found += file.read()
    return found


def on_disk(p, cluster, topic):
    """What any replica has in its own segments."""
    return contents(f"{p.folder}/{cluster}/*/data/{topic}-0/*.log")


def await_freed(p, cluster, topic):
    until(lambda: not on_disk(p, cluster, topic), f"{cluster} frees {topic}", 120)


def begin(servers, name):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": name, **QUIET})
    producer.init_transactions(60)
    producer.begin_transaction()
    return producer


def add(producer, topic, values):
    for value in values:
        producer.produce(topic, value.encode(), partition=0)
    need(producer.flush(60) == 0, f"a write to {topic} hangs")
