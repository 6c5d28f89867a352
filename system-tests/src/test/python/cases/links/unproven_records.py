"""After `link delete` both copies are writable, and the stale one is to become the writer of a new link.
The link is refused wherever the new standby would lose records, and its advice leads on:
  own     both took more records, and the new writer has deleted past those of the other
  head    the new writer's copy was emptied
  marker  a transaction was open at the deletion, and committed afterwards
  grown   both clusters added a partition, and each wrote its own records there"""

from confluent_kafka import Producer
from confluent_kafka.admin import NewPartitions

from lib import QUIET, admin, attempt, main, named, need, pair, read, until, write
from logs import extent, trim

AT_STAKE = {
    "own": "own-0 from offset 0 to 40",
    "head": "head-0 from offset 0 to 10",
    "marker": "marker-0 from offset",
    "grown": "grown-1 from offset 0 to 20",
}


def grow(cluster, values):
    client = admin(cluster)
    client.create_partitions([NewPartitions("grown", 2)])["grown"].result(30)
    until(lambda: len(client.list_topics("grown", 10).topics["grown"].partitions) == 2, "the new partition")
    write(cluster, "grown", values, partition=1)


def check():
    with pair() as p:
        p.topics(**dict.fromkeys(AT_STAKE, 1))
        for topic in AT_STAKE:
            write(p.east, topic, named(topic, 0, 10))
        payer = Producer(
            {"bootstrap.servers": p.east, "transactional.id": "payer", "transaction.timeout.ms": 300_000, **QUIET}
        )
        payer.init_transactions(60)
        payer.begin_transaction()
        payer.produce("marker", "payment", partition=0)
        payer.flush(30)
        p.settle()
        p.command("link delete", p.east)
        write(p.east, "own", named("east", 0, 30))
        write(p.west, "own", named("west", 0, 90))
        payer.commit_transaction(30)
        until(lambda: "payment" in read(p.east, "marker"), "the commit's marker")
        trim(p.west, "own", 60)
        trim(p.west, "head", -1)
        grow(p.east, named("east", 0, 20))
        grow(p.west, named("west", 0, 20))

        east, west = (p.layout["clusters"][name] for name in ("east", "west"))
        create = ("link", "create", "--bootstrap-server", p.west, "--writer", west["peer"], "--standby", east["peer"])
        create += ("--witness", west["witness_url"], "--standby-witness", east["witness_url"])
        admitted = []
        for topic, records in AT_STAKE.items():
            word = () if topic == "marker" else ("--discard-differences",)
            done = attempt(*create, "--topics", topic, "--dry-run", *word)
            if done.returncode != 1 or records not in done.stdout + done.stderr:
                admitted.append((topic, done.returncode, done.stderr[-300:]))
        need(not admitted, f"a link that loses records is not refused: {admitted}")

        cleared = (("own", 0), ("head", 0), ("grown", 1))
        for topic, index in cleared:
            trim(p.east, topic, -1, index)
        done = attempt(*create, "--topics", "own|head|grown")
        need(done.returncode == 0, f"the advice does not lead on: {done.stderr}")
        until(lambda: p.command("status", p.east)["promotable"], "the new link")
        for log in cleared:
            until(lambda log=log: extent(p.east, *log) == extent(p.west, *log), f"the copy of {log}")
            need(read(p.east, *log) == read(p.west, *log), f"the copies of {log} differ")
        return "refused and named, and linked once the records are deleted"


main(check)
