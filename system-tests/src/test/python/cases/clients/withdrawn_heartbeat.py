"""A librdkafka member with group.protocol=consumer is given a partition while the line is cut, so the answer is withdrawn.
Once the line is back it must hold that partition, and must not have lost its first."""

import threading
import time

from confluent_kafka import Consumer

from lib import QUIET, main, need, pair, until
from synchronous import make_synchronous

# Time to leave, for the next heartbeat, and for the limit on its answer.
WITHDRAWN_S = 14


class Member(threading.Thread):
    def __init__(self, servers):
        super().__init__(daemon=True)
        self.holds, self.lost, self.stays = set(), [], True
        self.consumer = Consumer({"bootstrap.servers": servers, "group.id": "g", "group.protocol": "consumer", **QUIET})
        self.consumer.subscribe(["t"], on_assign=lambda *_: None, on_lost=lambda _, taken: self.lost.extend(taken))
        self.start()

    def run(self):
        while self.stays:
            self.consumer.poll(0.1)
            self.holds = {each.partition for each in self.consumer.assignment()}
        self.consumer.close()


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(t=2)
        make_synchronous(p, "never")
        stays, leaves = Member(p.clients), Member(p.clients)
        until(lambda: len(stays.holds) == len(leaves.holds) == 1, "two members share the topic")
        p.lag()
        leaves.stays = False
        time.sleep(WITHDRAWN_S)
        need(len(stays.holds) < 2, "an assignment was given before it had crossed")
        p.act("heal", "east")
        until(lambda: len(stays.holds) == 2, "the member holds both partitions")
        need(not stays.lost, "the member lost its partition with the withdrawn answer")
        return "the member recovered the withdrawn assignment"


main(check)
