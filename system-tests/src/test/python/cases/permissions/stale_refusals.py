"""With the line cut, the writer gets a new user and a new grant. Clients that know both clusters must all write, and
those that the writer refuses must hear so. CONTROL=1 cuts nothing."""

import time
from collections import Counter

from confluent_kafka import KafkaException, Producer

from lib import CONTROL, Java, main, need, pair, write
from rights import PASSWORD, crossed, linked, topic
from secured import Keys


def java_producers(p, keys, count, user, password):
    producers = Java(p, user, "Logins", p.clients, user, password, f"{keys.dir}/operator.properties", str(count))
    producers.process.wait(280)
    time.sleep(0.5)
    return dict(Counter(producers.lines))


def librdkafka_producer(p, keys, user):
    errors = []
    producer = Producer({"bootstrap.servers": p.clients, "enable.idempotence": True, **keys.login(user, PASSWORD)})
    try:
        producer.produce("eu.pay", b"x", on_delivery=lambda error, _: errors.append(error))
        producer.flush(60)
    except (KafkaException, SystemError) as fatal:
        errors = [(fatal.__cause__ or fatal).args[0]]
    return "no answer" if not errors else errors[0].name() if errors[0] else "ok"


def check():
    with pair("--secured", "--no-link") as p:
        keys = Keys(p)
        topic(keys, "east", "eu.pay")
        for user in ("shop", "stranger"):
            keys.set_password("east", user, PASSWORD)
        keys.grant("east", "shop", "TOPIC", "eu.pay", "READ")
        linked(keys, "eu", "east", "west", "--follow-listener", "CLIENTS")
        crossed(keys, "shop")
        got = {"no rights, line whole": java_producers(p, keys, 8, "stranger", PASSWORD)}
        if not CONTROL:
            p.act("cut", "east", "--to", "west")
            p.act("cut", "west", "--to", "east")
        keys.grant("east", "shop", "TOPIC", "eu.pay", "WRITE")
        keys.set_password("east", "fresh", PASSWORD)
        keys.grant("east", "fresh", "TOPIC", "eu.pay")
        time.sleep(6)
        write(p.east, "eu.pay", ["direct"], **keys.login("shop", PASSWORD))
        got["new user"] = java_producers(p, keys, 40, "fresh", PASSWORD)
        got["new grant"] = dict(Counter(librdkafka_producer(p, keys, "shop") for _ in range(10)))
        got["wrong password"] = java_producers(p, keys, 8, "shop", "wrong")
        got["no rights"] = java_producers(p, keys, 8, "stranger", PASSWORD)
        need(got["new user"] == {"ok": 40} and got["new grant"] == {"ok": 10}, f"allowed producers failed: {got}")
        need(got["wrong password"] == {"SaslAuthenticationException": 8}, f"a wrong password got no refusal: {got}")
        ends = [*got["no rights"], *got["no rights, line whole"]]
        need(ends and all("Authorization" in end for end in ends), f"a user without rights got no refusal: {got}")
        return "only the writer refused"


main(check, mode="async")
