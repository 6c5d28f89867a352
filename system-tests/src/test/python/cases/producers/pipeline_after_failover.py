"""A librdkafka read-process-write pipeline with default settings must commit again within 60 s of a failover, and
produce each input's result once. The writer dies while it waits for input."""

import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer

from lib import QUIET, main, named, need, pair, read, until, write


def pipeline(servers, log):
    settings = {"bootstrap.servers": servers, **QUIET}
    consumer = Consumer(
        {**settings, "group.id": "billing", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    )
    producer = Producer({**settings, "transactional.id": "billing-1"})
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
            producer.produce("results", order.value())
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
        log = []
        p.topics(orders=1, results=1)
        write(p.clients, "orders", named("order", 0, 10))
        threading.Thread(target=pipeline, args=(p.clients, log), daemon=True).start()
        until(lambda: "order9" in log and len(read(p.west, "results")) == 10, "the first ten results", 90)
        p.fail_over()
        # Long enough for the producer to drop the old writer's broker, and for its connections to come to rest.
        time.sleep(15)
        write(p.clients, "orders", named("order", 10, 20))
        began = time.monotonic()
        while "order19" not in log and time.monotonic() - began < 45:
            time.sleep(0.5)
        need("order19" in log, f"the pipeline has not got through the new input; its last calls: {log[-4:]}")
        took = time.monotonic() - began
        until(lambda: "order19" in read(p.west, "results"), "the last result")
        results = read(p.west, "results")
        need(results == named("order", 0, 20), f"the results are {results}")
        return f"the pipeline got through the new input in {took:.0f} s"


main(check)
