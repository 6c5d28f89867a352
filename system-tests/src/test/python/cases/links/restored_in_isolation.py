"""A writer that starts out of reach of its standby and the witness cannot tell whether it is a backup. It must give
clients no end and no offset, and must open by itself once a grantor has confirmed it."""

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import OffsetSpec
from lib import admin, committed, main, named, need, pair, read, until, write
from logs import commit

PARTITION = TopicPartition("t", 0)


def answer(future):
    try:
        return future.result(10)
    except (KafkaException, TimeoutError):
        return None


def shown(servers):
    client = admin(servers)
    until(lambda: client.list_topics(timeout=10).topics["t"].partitions[0].leader >= 0, "a leader")
    end = client.list_offsets({PARTITION: OffsetSpec.latest()}, request_timeout=5)[PARTITION]
    group = client.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g", [PARTITION])], request_timeout=5)["g"]
    return [found for found in (answer(end), answer(group)) if found is not None]


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        commit(p.east, "g", "t", 10)
        p.act("backup", "east")
        write(p.east, "t", named("later", 0, 100))
        commit(p.east, "g", "t", 110)
        p.settle()

        p.act("stop", "east")
        p.act("isolate", "east")
        p.act("start", "east")
        p.act("heal", "east")
        need(len(read(p.east, "t")) == 110, "a writer that only restarted does not serve its records")
        need(committed(p.east, "g", "t") == 110, "a writer that only restarted does not serve its offsets")

        p.act("isolate", "east")
        p.act("restore", "east")
        p.act("start", "east")
        stale = shown(p.east)
        need(not stale, f"the restored writer answered {[vars(found) for found in stale]}")
        return "the restarted writer opened by itself, and the restored one served nothing"


main(check)
