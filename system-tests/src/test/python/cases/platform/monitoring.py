"""On a secured pair, gauges show traffic, waits, held records and degraded time; the witness is scraped; and a webhook hears of flips."""

import queue
import threading
import time
import urllib.request

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import BASE, Java, create_topic, main, need, pair, say, until
from nodes import configure
from secured import Keys
from webhooks import Receiver, receive


def heard(kind):
    until(lambda: any(event["kind"] == kind for event in Receiver.events), f"the webhook's call for {kind}")
    return [event for event in Receiver.events if event["kind"] == kind]


class Gauges:
    def __init__(self, p, cluster):
        folder = p.layout["clusters"][cluster]["brokers"][0]["dir"]
        self.program = Java(p, f"gauges-{cluster}", "Gauges", open(f"{folder}/pid").read().strip())

    def read(self, name, topic=None):
        bean = f"type=Topic,name={name},link=main,topic={topic}" if topic else f"type=Link,name={name},link=main"
        return self.bean(bean)

    def waits(self, stage, up_to):
        return self.bean(f"type=Wait,name=Count,link=main,stage={stage},le={up_to}")

    def bean(self, bean):
        count = len(self.program.lines)
        self.program.tell("read")
        until(lambda: len(self.program.lines) > count, "the gauges")
        gauges = dict(gauge.rsplit(":", 1) for gauge in self.program.lines[-1].split())
        return float(gauges.get(bean, "nan"))


def produce(settings, orders):
    """Up to 100 records of 1,000 bytes a second, until it is told to stop."""
    producer = Producer({**settings, "enable.idempotence": True})
    while orders.empty():
        producer.produce("pay.ments", b"x" * 1000)
        producer.poll(0)
        time.sleep(0.01)


def scrape_witness():
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = direct.open(f"http://127.0.0.1:{BASE + 151}/metrics", timeout=30).read().decode().splitlines()
    return {name: float(value) for name, value in (line.split() for line in lines if not line.startswith("#"))}


def shows_waits(shown):
    """No receipt is quicker than the line's 10 ms."""
    (writer,), (standby,) = shown["brokers"], shown["standby_brokers"] or [{"stages": {}}]
    return (
        writer["standby"] == 201
        and (writer["wait_p50_ms"] or 0) >= 10
        and {"write", "queue", "append", "replication", "receipt", "pause"} <= set(writer["stages"])
        and {"round_trip", "line_queue", "append", "replication", "pause"} <= set(standby["stages"])
    )


def check():
    with pair("--secured", "--mode", "sync", rtt_ms=10) as p:
        keys = Keys(p)

        def run(verb, cluster, *more):
            return p.command(verb, cluster, *more, *keys.operator)

        receive(p)
        configure({"dir": f"{p.folder}/witness"}, {"metrics.listen": f"127.0.0.1:{BASE + 151}"}, "witness.properties")
        link = run("link alter", p.east, "--degrade-after", "never")["id"]
        until(lambda: "webhook-failing" in keys.problems("east", "main")[1], "check names the failing webhook")
        Receiver.status = 200
        heard("link-altered")
        until(lambda: scrape_witness().get(f'twinlog_witness_grant_age_seconds{{link_id="{link}"}}', 9) < 4, "a grant")

        east, west, orders = Gauges(p, "east"), Gauges(p, "west"), queue.Queue()
        create_topic(keys.root["east"], NewTopic("pay.ments", 2, 1))
        settings = {"bootstrap.servers": p.clients, **keys.operators_login()}
        threading.Thread(target=produce, args=(settings, orders), daemon=True).start()

        def shows_traffic(side):
            records, size = side.read("RecordsPerSecond", "pay.ments"), side.read("BytesPerSecond", "pay.ments")
            return 30 < records < 110 and 1000 < size / records < 1100

        until(lambda: shows_traffic(east) and shows_traffic(west), "both clusters show the traffic")
        until(lambda: west.read("ZeroLoss") == 1 and east.read("DegradedMs") == 0, "zero loss")
        gauge = west.read("LossMs")
        need(gauge == 0, f"LossMs is {gauge} at zero loss")
        until(lambda: shows_waits(run("status", p.east, "--by", "broker")), "status shows each stage")
        until(lambda: east.waits("receipt", "Inf") > 0 and west.waits("replication", "Inf") > 0, "histograms")
        periods = east.read("DegradedPeriodCount")
        say("traffic is shown")

        p.act("pause", "west")
        until(lambda: east.read("HeldRecords") > 0 and east.read("HeldMs") > 1000, "held records")
        run("link alter", p.east, "--degrade-after", "1s")
        until(lambda: east.read("Degraded") == 1 and east.read("DegradedMs") > 1000, "degraded time")
        until(lambda: east.read("HeldMs") == 0 and east.read("ZeroLoss") == 0, "nothing is held")
        heard("degraded")
        p.act("resume", "west")
        until(lambda: east.read("ZeroLoss") == 1 and east.read("DegradedMs") == 0, "zero loss again", 120)
        need(east.read("DegradedPeriodCount") > periods, "the degraded period was not counted")
        orders.put("stop")
        until(lambda: west.read("LagRecords", "pay.ments") == 0, "no lag")

        run("link alter", p.east, "--degrade-after", "never")
        run("switchover", p.west)
        told = heard("switchover")[0]
        need(told["generation"] == 2 and told["cluster_id"] == p.layout["clusters"]["west"]["cluster_id"], f"{told}")
        until(
            lambda: keys.problems("east", "main")[0] == 0 and run("status", p.east)["protection"] == "zero-loss",
            "the way back",
        )
        p.act("kill", "west")
        run("failover", p.east)
        need([event["lossless"] for event in heard("failover")] == [True], f"the webhook heard {Receiver.events}")
        for cluster in p.layout["clusters"].values():
            need("not-for-logs" not in open(f"{cluster['brokers'][0]['dir']}/node.log").read(), "a secret was logged")
        return [event["kind"] for event in Receiver.events]


main(check)
