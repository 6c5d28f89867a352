"""A pipeline commits 20 transactions, and the writer loses the ends of its two coordinator logs and of nothing else. It must
give the link's group no old offset and its producer no answer, while others go on. A failover then has all 20 and their offset."""

from confluent_kafka import Consumer, Producer, TopicPartition

from coordinators import ONE_LOG, begin, commit, is_silent, shown
from files import lose_tail
from lib import QUIET, main, named, need, pair, read, until
from linking import create_topics
from nodes import nodes
from polling import stored
from restores import await_problem
from settling import links
from synchronous import make_synchronous

RESULTS = named("r", 0, 20)


def check():
    with pair("--no-link", *ONE_LOG) as p:
        links(p, 1, "linked")
        create_topics(p, "other")
        make_synchronous(p, "1s")
        group = Consumer({"bootstrap.servers": p.east, "group.id": "linked", **QUIET}).consumer_group_metadata()
        payer = Producer({"bootstrap.servers": p.east, "transactional.id": "linked", **QUIET})
        payer.init_transactions(60)
        for done, result in enumerate(RESULTS, 1):
            payer.begin_transaction()
            payer.produce("linked", result)
            payer.send_offsets_to_transaction([TopicPartition("linked", 0, done)], group, 60)
            payer.commit_transaction(60)
        until(lambda: stored(p.west, "linked", "linked") == len(RESULTS), "the last commit crosses")

        p.act("kill", "east/101")
        logs = nodes(p, "east")[0]["log_dir"]
        for log in ("__consumer_offsets-0", "__transaction_state-0"):
            lose_tail(f"{logs}/{log}", 0.5)
        with open(f"{logs}/twinlog-boot", "w") as boot:
            boot.write("an earlier boot")
        p.act("start", "east/101")
        await_problem(p.east, "writer-short", "__consumer_offsets-0", "__transaction_state-0")

        until(commit(p, "other", 7), "a bystander's commit")
        begin(p, "other").commit_transaction(30)
        until(lambda: read(p.east, "other") == ["paid"], "a bystander's marker")
        need((offset := shown(p, "linked", 3)) is None, f"the group is given offset {offset}")
        payer.begin_transaction()
        payer.produce("linked", "beyond")
        need(is_silent(payer.commit_transaction), "the producer is answered from the short log")

        p.command("failover", p.west, "--depose-live-writer", "--accept-loss")
        kept = read(p.west, "linked"), stored(p.west, "linked", "linked")
        need(kept == (RESULTS, len(RESULTS)), f"the results and the offset are {kept}")
        return "the link waited, and the standby kept both logs"


main(check)
