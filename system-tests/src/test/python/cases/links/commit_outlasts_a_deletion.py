"""Transactions end after one of their topics has been deleted. Both clusters' kept copies must have their part of a commit,
also of one that follows a switchover, and need no flag for it. An abort must not pass for its producer's next commit.
Nor may an old writer restore a commit that a lossy failover has aborted."""

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

from lib import QUIET, admin, attempt, create_topic, main, need, pair, read, until, write
from synchronous import await_zero_loss

ENDINGS = ("committed", "moved", "aborted")


def begin(producer, *topics):
    producer.begin_transaction()
    for topic in topics:
        for partition in (0, 1):
            producer.produce(topic, "paid", partition=partition)
    need(producer.flush(60) == 0, "inconclusive: the transaction has no records")


def restored(cluster, topic):
    """Whether it took the flag, and what it shows."""
    name = f"saved-{topic}"
    command = ("link", "restore-topic", "--bootstrap-server", cluster, "--topic", topic, "--as", name)
    partial = attempt(*command).returncode != 0
    if partial:
        done = attempt(*command, "--accept-partial")
        need(done.returncode == 0, f"inconclusive: {done.stderr}")
    write(cluster, name, ["last"])
    until(lambda: "last" in read(cluster, name), "the restored topic")
    return partial, read(cluster, name)[:-1]


def check_a_lost_commit(p, payer):
    west = admin(p.west)
    create_topic(west, NewTopic("lost", 2, p.brokers))
    begin(payer, "lost", "receipts")
    west.delete_topics(["lost"])["lost"].result(60)
    p.lag()
    payer.commit_transaction(60)
    p.act("kill", "west")
    p.command("failover", p.east, "--accept-loss")
    p.act("heal", "east")
    p.act("start", "west")
    until(lambda: attempt("rejoin", "--bootstrap-server", p.west).returncode == 0, "the rejoin")
    need(restored(p.west, "lost") == (True, []), "the old writer restores half of a transaction that was aborted")


def check():
    with pair("--mode", "sync", "--combined", "--set", "auto.create.topics.enable=false") as p:
        p.topics(receipts=2, **dict.fromkeys(ENDINGS, 2))
        p.command("link alter", p.east, "--exclude-topics", "saved-.*")
        await_zero_loss(p)
        settings = {"bootstrap.servers": p.clients, "transaction.timeout.ms": 600_000, **QUIET}
        payers = {topic: Producer({"transactional.id": topic, **settings}) for topic in ENDINGS}
        for topic, payer in payers.items():
            payer.init_transactions(60)
            begin(payer, topic, "receipts")
        east = admin(p.east)
        for deleted in east.delete_topics(list(ENDINGS)).values():
            deleted.result(60)
        payers["committed"].commit_transaction(60)
        payers["aborted"].abort_transaction(60)
        begin(payers["aborted"], "receipts")
        payers["aborted"].commit_transaction(60)
        p.command("switchover", p.west)
        payers["moved"].commit_transaction(60)
        await_zero_loss(p)
        found = {(side, topic): restored(getattr(p, side), topic) for side in ("west", "east") for topic in ENDINGS}
        wrong = {
            key: result
            for key, result in found.items()
            if (result[1] != [] if key[1] == "aborted" else result != (False, ["paid"]))
        }
        need(not wrong, f"a restored topic lacks its part of a confirmed commit, or shows an abort: {wrong}")
        check_a_lost_commit(p, payers["moved"])
        return "the commits are whole"


main(check)
