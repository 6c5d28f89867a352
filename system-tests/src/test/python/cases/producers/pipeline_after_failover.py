"""A librdkafka read-process-write pipeline with default settings must commit again within 60 s of a failover, and
produce each input's result once. The writer dies while it waits for input."""

import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer

from lib import QUIET, main, named, need, pair, read, until, write

PIPELINES = range(4)  # A connection that happens to open wakes one by luck.


def pipeline(servers, index, log):
    settings = {"bootstrap.servers": servers, **QUIET}
    consumer = Consumer(
        {**settings, "group.id": f"billing-{index}", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    )
    producer = Producer({**settings, "transactional.id": f"billing-{index}"})
    producer.init_transactions()
    consumer.subscribe(["orders"])

    def call(step, *args):
        while True:
            log.append(step.__name__)
            try:
                return step(*args)
            except KafkaException as e:
                if not e.args[0].retriable():
                    raise

    while True:
        order = consumer.poll(0.2)
        if order is None or order.error():
            continue
        try:
            producer.begin_transaction()
            producer.produce("results", order.value(), partition=index)
            positions = consumer.position(consumer.assignment())
            call(producer.send_offsets_to_transaction, positions, consumer.consumer_group_metadata())
            call(producer.commit_transaction)
            log.append(order.value().decode())
        except KafkaException as e:
            log.append(f"error {e.args[0].name()}")
            call(producer.abort_transaction)
            for at in consumer.committed(consumer.assignment()):
                consumer.seek(at)


def check():
    with pair() as p:
        logs = [[] for _ in PIPELINES]

        def have(count):
            return all(read(p.west, "results", index) == named("order", 0, count) for index in PIPELINES)

        def stuck():
            return [log[-3:] for log in logs if "order19" not in log]

        p.topics(orders=1, results=len(PIPELINES))
        write(p.clients, "orders", named("order", 0, 10))
        for index in PIPELINES:
            threading.Thread(target=pipeline, args=(p.clients, index, logs[index]), daemon=True).start()
        until(lambda: have(10), "the first ten results", 90)
        p.fail_over()
        # Long enough for the producers to drop the old writer's broker, and for their connections to come to rest.
        time.sleep(15)
        write(p.clients, "orders", named("order", 10, 20))
        began = time.monotonic()
        while stuck() and time.monotonic() - began < 45:
            time.sleep(0.5)
        need(not stuck(), f"pipelines have not got through the new input; their last calls: {stuck()}")
        took = time.monotonic() - began
        until(lambda: have(20), "each result once")
        return f"the pipelines got through the new input in {took:.0f} s"


main(check, mode="async")
