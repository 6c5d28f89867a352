"""Runs Kafka Connect, with Numbers.java for a source."""

import http.client
import json
import os
import subprocess

from lib import BASE, PROGRAMS, RELEASE, Java, until

CONNECT = os.path.abspath(f"{PROGRAMS}/../../../../../connect/target/libs") + "/*"
STORES = ("config", "offset", "status")
CONVERTER = "org.apache.kafka.connect.storage.StringConverter"
ADVISED = {
    "default.api.timeout.ms": 5000,
    "admin.default.api.timeout.ms": 5000,
    "worker.sync.timeout.ms": 55000,
    "scheduled.rebalance.max.delay.ms": 0,
}


def release(p, count):
    """Every source now holds this many numbers."""
    with open(f"{p.folder}/count", "a") as file:
        file.truncate(count)


class Worker:
    """Of the group "workers"."""

    def __init__(self, p, index, **more):
        self.p, self.port, self.log = p, BASE + 180 + index, f"{p.folder}/worker-{index}.log"
        plugin, file = f"{p.folder}/plugin-{index}", f"{p.folder}/worker-{index}.properties"
        subprocess.run(["javac", "-proc:none", "-cp", CONNECT, "-d", plugin, f"{PROGRAMS}/Numbers.java"], check=True)
        settings = {
            "bootstrap.servers": p.clients,
            "group.id": "workers",
            "listeners": f"http://127.0.0.1:{self.port}",
            "plugin.discovery": "only_scan",
            "key.converter": CONVERTER,
            "value.converter": CONVERTER,
            "offset.flush.interval.ms": 500,
            "offset.storage.partitions": 1,
            "status.storage.partitions": 1,
            **{f"{store}.storage.topic": f"workers-{store}" for store in STORES},
            **{f"{store}.storage.replication.factor": p.brokers for store in STORES},
            **more,
        }
        with open(file, "w") as out:
            out.writelines(f"{key}={value}\n" for key, value in settings.items())
        jars = f"{RELEASE}/lib/slf4j-simple-1.7.36.jar:{plugin}:{CONNECT}"
        main = "org.apache.kafka.connect.cli.ConnectDistributed"
        Java.started.append(
            subprocess.Popen(
                ["java", "-Xmx384m", "-XX:TieredStopAtLevel=1", "-cp", jars, main, file],
                stdin=subprocess.DEVNULL,
                stdout=open(self.log, "w"),
                stderr=subprocess.STDOUT,
            )
        )

    def call(self, method, path, body=None):
        """The answer, or None if it is no success."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        try:
            connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
            answer = connection.getresponse()
            return json.load(answer) if answer.status < 300 else None
        except OSError:
            return None

    def add_source(self, topic, **more):
        settings = {"connector.class": "Numbers", "topic": topic, "file": f"{self.p.folder}/count", **more}
        until(lambda: self.call("PUT", f"/connectors/{topic}/config", settings), f"the source {topic}", 180)
        until(lambda: self.state(topic) == "RUNNING", f"the task of {topic}", 120)

    def state(self, topic):
        return (self.call("GET", f"/connectors/{topic}/tasks/0/status") or {}).get("state")

    def logged(self, words):
        with open(self.log) as log:
            return log.read().count(words)


def start_clusters(p, count, settings):
    """Clusters of one worker, each by the name of its source and that one's topic."""
    names = [f"n{index}" for index in range(count)]
    p.topics(**dict.fromkeys(names, 1))
    release(p, 10)
    workers = {}
    for index, name in enumerate(names):
        own = {"group.id": f"workers-{name}", **{f"{store}.storage.topic": f"{name}-{store}" for store in STORES}}
        workers[name] = Worker(p, index, **own, **settings)
    for name, worker in workers.items():
        worker.add_source(name)
    return workers
