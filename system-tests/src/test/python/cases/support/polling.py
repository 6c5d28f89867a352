"""A librdkafka consumer on a thread of its own, for cases that hold an application up while the link flips."""

import threading
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

from lib import QUIET, as_tool, committed, position, until, write


class Polling(threading.Thread):
    """`begin` subscribes or assigns. It takes no record while `busy`, and becomes so at a value that starts with `busy_at`."""

    def __init__(self, servers, group, begin, busy_at=None, busy=False, **settings):
        super().__init__(daemon=True)
        self.consumer = Consumer({"bootstrap.servers": servers, "group.id": group, **QUIET, **settings})
        self.seen, self.busy, self.busy_at = [], busy, busy_at
        self.ended, self.idle = set(), threading.Event()
        begin(self.consumer)
        self.start()

    def hold(self):
        """Makes it busy, and returns once it has stopped polling."""
        self.idle.clear()
        self.busy = True
        self.idle.wait()

    def run(self):
        while True:
            if self.busy:
                self.idle.set()
                time.sleep(0.05)
                continue
            message = self.consumer.poll(0.2)
            if message is not None and message.error() is None:
                self.seen.append(message.value().decode())
                if self.busy_at and self.seen[-1].startswith(self.busy_at):
                    self.busy, self.busy_at = True, None
            elif message is not None and message.error().code() == KafkaError._PARTITION_EOF:
                self.ended.add(message.partition())


def finish(servers, topic, readers, partition=0):
    """Writes "end" until each list of values has it."""
    until(
        lambda: write(servers, topic, ["end"], partition) or time.sleep(1) or all("end" in seen for seen in readers),
        "the end",
        120,
    )


def resume(servers, group, topic):
    """What a new instance reads from the group's commit, or from the start if there is none."""
    reader = Polling(
        servers,
        group,
        lambda c: c.assign([TopicPartition(topic, 0)]),
        **{"auto.offset.reset": "earliest", "enable.auto.commit": False},
    )
    finish(servers, topic, [reader.seen])
    return reader.seen


def stored(servers, group, topic, partition=0):
    """The group's offset. Unlike Java's, this admin client does not wait for a coordinator that is not ready."""
    offsets = []

    def answers():
        with suppress(KafkaException):
            offsets.append(committed(servers, group, topic, partition))
        return offsets

    until(answers, f"the offsets of {group}")
    return offsets[0]


def is_withheld(servers, group, topic):
    """Whether the group's coordinator answers, but asks its consumers to wait for their offset."""
    return position(as_tool(servers), group, topic)[1] == KafkaError.UNSTABLE_OFFSET_COMMIT


def stranded(servers, topic, **settings):
    """Starts 40 groups, and returns those that read nothing in a minute. One that is stranded waits for five."""
    members, settings = [], {"auto.offset.reset": "earliest", **settings}
    for i in range(40):
        members.append(Polling(servers, f"{topic}{i}", lambda c: c.subscribe([topic]), **settings))
        time.sleep(0.1)
    end = time.monotonic() + 60
    while not all(member.seen for member in members) and time.monotonic() < end:
        time.sleep(0.3)
    return [i for i, member in enumerate(members) if not member.seen]


def await_starts(servers, groups, partition):
    """In topic t. A key ends with the note's name and the partition. If they never come, the skipped records tell."""
    due = {f"start:t:{group}".encode() + partition.to_bytes(4, "big") for group in groups}
    consumer = Consumer({"bootstrap.servers": servers, "group.id": "probe", "enable.auto.commit": False, **QUIET})
    partitions = consumer.list_topics("__consumer_offsets", 30).topics["__consumer_offsets"].partitions
    consumer.assign([TopicPartition("__consumer_offsets", index, -2) for index in partitions])
    deadline = time.monotonic() + 30
    while due and time.monotonic() < deadline:
        for message in consumer.consume(1000, 0.2):
            due = {end for end in due if not (message.key() or b"").endswith(end)}
    consumer.close()
