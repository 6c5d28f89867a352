"""The source loses the ends of logs that have been copied. The copies follow it, a compacted one by starting again. What
they drop must be kept, and named."""

from contextlib import suppress
from pathlib import Path

from confluent_kafka import Producer

from lib import main, need, until
from stock import need_all, source_and_destination

TOPICS = {"orders": "delete", "table": "compact"}


def check():
    with source_and_destination() as (old, new):
        producer, before = Producer(old.login()), {}

        def write(value):
            for topic in TOPICS:
                producer.produce(topic, f"{value}-{topic}".encode(), value.encode())
            need(producer.flush(60) == 0, "inconclusive: a write failed")

        def holds(files, value):
            with suppress(FileNotFoundError):  # A copy that starts again is deleted first.
                return any(value.encode() in file.read_bytes() for file in Path(new.folder).glob(files))

        for topic, policy in TOPICS.items():
            old.topic(topic, settings={"cleanup.policy": policy})
        write("first")
        for topic in TOPICS:
            segment = Path(old.folder, f"data/{topic}-0/{0:020}.log")
            before[segment] = segment.read_bytes()
        write("only-copy")
        new.begin(old)
        old.stop()
        for segment, content in before.items():
            segment.write_bytes(content)
        old.start()
        old.ready()
        write("later")
        until(lambda: all(holds(f"data/{topic}-0/*.log", "later") for topic in TOPICS), "the copies follow the source")
        new.stop()
        new.start()
        new.ready()
        named, checks = str(new.migrate("status")[1]["problems"]), {}
        for topic in TOPICS:
            checks[f"{topic} differs from the source's"] = new.read(topic) == old.read(topic)
            checks[f"what {topic} dropped is not kept"] = holds("data/*.dropped.log", f"only-copy-{topic}")
            checks[f"what {topic} dropped is not named"] = f"{topic}-0" in named
        need_all(checks)
        return "the dropped records are kept and named"


main(check)
