"""Asks for groups' offsets on behalf of `lib.position`: a question on each line of input, and its answer on one of output.

It is a process of its own, since librdkafka 2.13's admin client crashes when the broker says that it is not the coordinator.
"""

import json
import sys
from concurrent.futures import FIRST_COMPLETED, wait

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient


def answer(settings, group, topic, partition):
    """That client also looks for a coordinator only three times, and then forgets the call. So this repeats it."""
    client, calls = AdminClient(settings), []
    asked = [ConsumerGroupTopicPartitions(group, [TopicPartition(topic, partition)])]
    for _ in range(30):
        calls.append(client.list_consumer_group_offsets(asked)[group])
        if done := wait(calls, 1, FIRST_COMPLETED).done:
            try:
                found = min(done, key=calls.index).result().topic_partitions[0]
                return {"offset": found.offset, "error": found.error.code() if found.error else None}
            except KafkaException as failure:
                return {"failure": [failure.args[0].code(), failure.args[0].str()]}
    return {}


for question in sys.stdin:
    print(json.dumps(answer(*json.loads(question))), flush=True)
