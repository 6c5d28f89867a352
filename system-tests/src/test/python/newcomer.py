"""A member on librdkafka with default settings, which reads nothing until it is given a line of input.

The arguments are the bootstrap servers and a topic of one partition. It prints where it stands, and later the first
offset that it is given once it has lost its partition and got it again.
"""

import sys
import time

from confluent_kafka import Consumer, KafkaError

LIMIT_S = 60
servers, topic = sys.argv[1:]
member = Consumer({"bootstrap.servers": servers, "group.id": "librdkafka", "enable.partition.eof": True})
assignments: list[object] = []
member.subscribe([topic], on_assign=lambda _, partitions: assignments.append(partitions))


def next_offset(assigned: int) -> str:
    """Of a record or of the partition's end, after so many assignments."""
    deadline = time.monotonic() + LIMIT_S
    while time.monotonic() < deadline:
        message = member.poll(0.1)
        if message is not None and len(assignments) >= assigned:
            error = message.error()
            if error is None or error.code() == KafkaError._PARTITION_EOF:
                return str(message.offset())
    return "nothing"


print(next_offset(1), flush=True)
member.pause(member.assignment())
sys.stdin.readline()
while len(assignments) < 2:
    member.poll(0.1)
member.resume(member.assignment())
print(next_offset(2), flush=True)
