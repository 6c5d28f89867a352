"""A transactional producer began on east before the link, and follows a switchover to west. A migration into west, whose source
has issued the same producer ID, is cut over and joins the link. The producer should be able to write the migrated topic."""

from confluent_kafka import KafkaException, Producer

from lib import QUIET, attempt, main, need, pair, until
from linking import await_ready, create_topics, link
from nodes import SPARE, configure, nodes
from stock import AUTHORIZER, Node, java_login, movers_rights


def start(servers):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": "payer", **QUIET})
    producer.init_transactions(45)
    return producer


def pays(producer, topic):
    try:
        producer.begin_transaction()
        producer.produce(topic, b"paid", partition=0)
        producer.commit_transaction(25)
        return True
    except KafkaException:
        return False


def migrate(p, old):
    old.ready()
    old.grant(*movers_rights("orders"), "allow mover describe topic *")
    old.topic("orders")
    for _ in range(40):  # Each start raises the epoch.
        old.transaction("shop", "orders").commit_transaction(30)
    for node in nodes(p, "west"):
        configure(node, java_login("mover", "source."), "twinlog.properties")
    p.command("migrate start", p.west, "--source", old.address, "--topics", "orders", "--exclude-principals", "mover")
    p.command("migrate cutover", p.west)
    p.command("link alter", p.west, "--exclude-topics", "")
    until(lambda: "topics-joined" in attempt("history", "--bootstrap-server", p.west, "--json").stdout, "it joins")


def check():
    with pair("--combined", "--no-link", *AUTHORIZER, rtt_ms=10) as p:
        old = Node(f"{p.folder}/old", SPARE)
        try:
            old.start()
            create_topics(p, "pay")
            payer = start(p.layout["clusters"]["east"]["clients"])
            need(pays(payer, "pay"), "inconclusive: no first transaction")
            link(p, "main", "--exclude-topics", "orders", "--follow-listener", "CLIENTS")
            await_ready(p.west, "main")
            p.command("switchover", p.west)
            need(pays(payer, "pay"), "inconclusive: the producer did not follow")
            migrate(p, old)
            went_on = pays(payer, "orders")
            need(pays(start(p.clients), "orders"), "a restarted producer cannot write the migrated topic")
            need(went_on, "the running producer cannot write the migrated topic")
            return "it wrote the migrated topic"
        finally:
            old.stop()


main(check, known="^the running producer cannot")
