"""The source loses the ends of both partitions of a compacted topic, and its brokers return one by one. The first makes the
whole copy start again. What the second has lost must be kept too."""

from contextlib import suppress
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import comes_true, create_topic, main, need, say, until
from stock import source_and_destination


def check():
    with source_and_destination() as (old, new):
        brokers, before = [old, old.second_broker()], {}
        policy = {"cleanup.policy": "compact"}
        create_topic(old.admin, NewTopic("table", 2, replica_assignment=[[1], [2]], config=policy))

        def write(value, partition):
            producer = Producer(old.login())
            producer.produce("table", f"{value}-{partition}".encode(), value.encode(), partition=partition)
            need(producer.flush(60) == 0, "inconclusive: a write failed")

        def holds(files, value):
            with suppress(FileNotFoundError):
                return any(value.encode() in file.read_bytes() for file in Path(new.folder).glob(files))

        for partition, broker in enumerate(brokers):
            write("first", partition)
            segment = Path(broker.folder, f"data/table-{partition}/{0:020}.log")
            before[segment] = segment.read_bytes()
            write("only-copy", partition)
        new.begin(old)
        old.stop()
        for segment, content in before.items():
            segment.write_bytes(content)
        for partition, broker in enumerate(brokers):
            broker.start()
            old.processes.append(broker.broker)
            broker.ready()
            write("later", partition)
            say("followed:", comes_true(lambda: holds(f"data/table-{partition}/*.log", "later"), 40))
        until(lambda: holds("data/table-1/*.log", "later"), "the copy follows the source")
        gone = [n for n in (0, 1) if not holds("data/*.dropped.log", f"only-copy-{n}")]
        need(
            not gone, f"what partitions {gone} dropped is not kept; status says {new.migrate('status')[1]['problems']}"
        )
        return "both partitions' dropped records are kept"


main(check)
