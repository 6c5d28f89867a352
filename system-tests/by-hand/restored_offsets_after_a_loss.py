"""One of the standby's brokers is away, so pipelines' results stay behind while their offsets cross. Their input is
deleted, and a lossy failover follows. `restore-topic` must not put them past the results that were lost, nor
bring back unasked what their undone transactions wrote to another deleted topic. Nor may it once a further flip, and
then the link's deletion, have removed the failover's cuts."""

import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import NewTopic

from deleting import kept_copies
from lib import QUIET, admin, attempt, committed, create_topic, expect, main, named, need, pair, read, until, write
from logs import state
from restores import ONE_EACH
from synchronous import await_zero_loss


class Pipeline:
    def __init__(self, p, name, once):
        self.name, self.once, self.done = name, once, 0
        self.consumer = Consumer({"bootstrap.servers": p.east, "group.id": name, "enable.auto.commit": False, **QUIET})
        self.consumer.committed([TopicPartition("in", 0)], 60)
        self.producer = Producer({"bootstrap.servers": p.east, **({"transactional.id": name} if once else {}), **QUIET})
        if once:
            self.producer.init_transactions(90)

    def work(self):
        self.done += 100
        offsets = [TopicPartition("in", 0, self.done)]
        if self.once:
            self.producer.begin_transaction()
            self.producer.produce("debits", str(self.done))
        for value in named("result", self.done - 100, self.done):
            self.producer.produce(self.name, value.encode())
        need(self.producer.flush(60) == 0, "inconclusive: the results were not written")
        if self.once:
            self.producer.send_offsets_to_transaction(offsets, self.consumer.consumer_group_metadata(), 60)
            self.producer.commit_transaction(60)
        else:
            self.consumer.commit(offsets=offsets, asynchronous=False)


def check_refused(p, when):
    # The pipeline's producer makes the topic anew once it meets a writer.
    done = attempt("link", "restore-topic", "--bootstrap-server", p.west, "--topic", "debits", "--as", "old-debits")
    need("offsets 2 to 3" in done.stderr, f"{when}, half of an undone commit is not named: {done.stdout} {done.stderr}")


def check():
    with pair("--combined", *ONE_EACH, brokers=3) as p:
        east = admin(p.east)
        await_zero_loss(p)
        p.topics(**{"in": 1, "debits": 1})
        write(p.east, "in", named("r", 0, 300))
        for name in ("plain", "once"):
            create_topic(east, NewTopic(name, 1, replica_assignment=[[103]], config={"min.insync.replicas": "1"}))
        pipelines = Pipeline(p, "plain", False), Pipeline(p, "once", True)
        for each in pipelines:
            each.work()
            until(lambda: committed(p.west, each.name, "in") == 100, "the offset on the standby")
        (holder,) = {f"west/{state(p.west, each.name).leader}" for each in pipelines}
        p.act("stop", holder)
        for each in pipelines:
            each.work()
        for deleted in east.delete_topics(["in", "debits"], request_timeout=60).values():
            deleted.result(70)
        until(lambda: "debits" in kept_copies(p, p.west), "the kept copy")
        until(lambda: kept_copies(p, p.west).get("in", {}).get("groups"), "the standby's first look at the offsets")
        time.sleep(3)
        p.act("kill", "east")
        p.act("start", holder)
        until(lambda: state(p.west, "once").leader > 0, "the results' leader")
        p.command("failover", p.west, "--accept-loss")
        p.command("link restore-topic", p.west, "--topic", "in")
        for each in pipelines:
            results, offset = len(read(p.west, each.name)), committed(p.west, each.name, "in")
            need(results == 100, f"inconclusive: {each.name} has {results} results")
            expect(offset == 100, f"{each.name} resumes at {offset}, and has 100 results")
        check_refused(p, "after the failover")
        p.act("start", "east")
        p.command("rejoin", p.east)
        p.command("switchover", p.east)
        until(lambda: p.command("status", p.west)["promotable"], "the standby")
        p.command("switchover", p.west)
        check_refused(p, "after two more flips")
        p.command("link delete", p.west)
        check_refused(p, "without the link")
        return "each pipeline resumes where its results end"


main(check)
