"""On a line that is slower than the writes, `status` shows the backlog that is still on the writer."""

from confluent_kafka import Consumer, Producer, TopicPartition

from lib import QUIET, main, need, pair, say, write

PARTITIONS, RECORDS, SIZE = 8, 48, 900_000


def check():
    with pair() as p:
        p.topics(t=PARTITIONS)
        for index in range(PARTITIONS):
            write(p.east, "t", ["first"], index)
        p.settle()
        p.act("slow", "east", "--to", "west", "--rate", "1MB")
        producer = Producer({"bootstrap.servers": p.east, "enable.idempotence": True, **QUIET})
        for number in range(RECORDS):
            producer.produce("t", b"x" * SIZE, partition=number % PARTITIONS)
            need(producer.flush(60) == 0, "inconclusive: a write failed")

        probe = Consumer({"bootstrap.servers": p.west, "group.id": "probe", **QUIET})
        for _ in range(5):
            shown = p.command("status", p.west)["lag_records"]
            copied = sum(probe.get_watermark_offsets(TopicPartition("t", i), 10)[1] for i in range(PARTITIONS))
            lacked = PARTITIONS + RECORDS - copied
            say("lag_records", shown, "and it lacks", lacked)
            need(shown is not None and shown >= lacked / 2, f"status shows a lag of {shown} with {lacked} missing")
        return "the lag was shown"


main(check, mode="async")
