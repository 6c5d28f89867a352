"""After a failover the new writer is restored from a backup of its time as a standby, and the old writer comes back with its disks.

Neither writes. The old writer has all that was acknowledged before the failover, so the advice must not give that up.
CONTROL=1 takes the backup just before the failover.
"""

from confluent_kafka import Producer

from lib import CONTROL, QUIET, admin, attempt, main, named, need, pair, read, say, until, write
from nodes import checked


def check():
    with pair() as p:
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        p.settle()
        if not CONTROL:
            p.act("backup", "west")
        values = named("since", 0, 1000)
        p.topics(newer=1)
        write(p.east, "newer", values)
        producer = Producer({"bootstrap.servers": p.east, "transactional.id": "payer", **QUIET})
        producer.init_transactions(60)
        for first in range(0, 1000, 100):
            producer.begin_transaction()
            for value in values[first : first + 100]:
                producer.produce("t", value.encode(), partition=0)
            producer.commit_transaction(60)
        p.settle()
        if CONTROL:
            p.act("backup", "west")
        p.fail_over()
        p.act("restore", "west")
        p.act("start", "east")
        p.act("start", "west")
        until(lambda: all("stalemate" in checked(side)[1] for side in (p.east, p.west)), "a stalemate")
        advice = {
            side: [e["remedy"] for e in p.command("status", side)["problems"] if e["code"] == "stalemate"][0]
            for side in (p.east, p.west)
        }
        say("east says:", advice[p.east], "West says:", advice[p.west])
        writer, other = (p.east, p.west) if "here" in advice[p.east].replace("there", "") else (p.west, p.east)
        p.command("failover", writer, "--vouch-peer-dead")
        p.command("rejoin", other)
        topics = admin(writer).list_topics(timeout=10).topics
        left = [len(set(values) & set(read(writer, topic))) if topic in topics else 0 for topic in ("t", "newer")]
        saved = len(attempt("quarantine", "export", "--bootstrap-server", other).stdout.splitlines())
        need(
            left == [1000, 1000],
            f"the advice chose the backup: the writer has {left[0]} of 1000 records that were committed in transactions, "
            f"and {left[1]} of 1000 in a newer topic; {saved} are in the other cluster's quarantine",
        )
        return "the advice keeps them"


main(check, mode="async")
