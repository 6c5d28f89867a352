"""A transaction commits after one of its topics has been deleted. The restored topic must have its part of that commit."""

from confluent_kafka import Producer

from lib import QUIET, admin, main, need, pair, read, until, write


def check():
    with pair("--mode", "sync", "--combined", "--set", "auto.create.topics.enable=false") as p:
        p.topics(pay=1, receipts=1)
        payer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "payer", "transaction.timeout.ms": 600_000, **QUIET}
        )
        payer.init_transactions(60)
        payer.begin_transaction()
        for topic in ("pay", "receipts"):
            payer.produce(topic, "paid", partition=0)
        need(payer.flush(60) == 0, "inconclusive: the transaction has no records")
        east = admin(p.east)
        east.delete_topics(["pay"])["pay"].result(60)
        payer.commit_transaction(60)
        p.command("link restore-topic", p.east, "--topic", "pay", "--accept-partial")
        write(p.east, "pay", ["last"])
        until(lambda: "last" in read(p.east, "pay"), "the restored topic")
        need("paid" in read(p.east, "pay"), "the restored topic lacks its part of a confirmed commit")
        return "the commit is whole"


main(check, known="lacks its part")
