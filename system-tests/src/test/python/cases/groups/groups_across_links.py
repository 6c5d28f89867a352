"""Groups read a topic of the link "us", whose mirror is behind when east dies. Its failover comes last. After the rejoin and
the failback no offset may lie past its cut, whether the group is in another link or in none. And a group whose name both
links match belongs to "eu", so its commits must stand while "us" has the other writer. No other link's
listener serves it, no new link takes it, and "eu" does not leave it to "us".
An offset that crosses after the rejoin is not held to the old cut,
also while "us" is disarmed."""

import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, KafkaException, TopicPartition

from lib import QUIET, Short, admin, attempt, main, named, need, pair, read, until, write
from linking import await_ready, commit, create_topics, link
from polling import stored


def refusal(answer):
    try:
        answer.result(60)
    except KafkaException as refused:
        return refused.args[0].name()


def strays(p, group):
    """Where the group is not treated as that of "eu" alone, which east writes."""
    wrong, other = [], admin(p.layout["clusters"]["west"]["clients"])
    if refusal(other.describe_consumer_groups([group])[group]) != "GROUP_AUTHORIZATION_FAILED":
        wrong.append("the listener of another link serves it")
    for change in (["alter", "--groups", "eu.fraud", "--dry-run"], ["delete", "--yes"]):
        done = attempt("link", *change, "--bootstrap-server", p.east, "--link", "eu")
        need(
            f"The groups {group} would pass to link us" in done.stderr,
            f"link {change[0]} leaves it to a link that the other cluster writes: {done.stdout} {done.stderr}",
        )
    try:
        link(p, "audit", "--topics", "audit", "--groups", "e[uv].*ort", "--dry-run")
        wrong.append("a new link may take it")
    except Short as refused:
        need(f"Link eu already has the groups {group}" in str(refused), str(refused))
    return wrong


def served_while_disarmed(p, offset):
    """A bare commit, so that it has no epoch."""
    commit(p.east, "eu.late", "us.pay", offset)
    p.command("switchover", p.west, "--link", "eu")
    consumer = Consumer({"bootstrap.servers": p.west, "group.id": "eu.late", **QUIET})
    served = {consumer.committed([TopicPartition("us.pay", 0)], 60)[0].offset}
    with ThreadPoolExecutor() as pool:
        change = pool.submit(p.command, "link alter", p.west, "--link", "us", "--groups", r".*\.(report|audit)")
        while not change.done():
            served.add(consumer.committed([TopicPartition("us.pay", 0)], 60)[0].offset)
            time.sleep(0.01)
        change.result()
    await_ready(p.east, "us", "eu")
    return served


def check():
    with pair("--combined", "--no-link") as p:
        create_topics(p, "eu.pay", "us.pay")
        link(p, "eu", "--topics", r"eu\..*", "--groups", r"eu\..*")
        link(p, "us", "--topics", r"us\..*", "--groups", r".*\.report", "--follow-listener", "CLIENTS")
        write(p.east, "eu.pay", named("r", 0, 300))
        write(p.east, "us.pay", named("kept", 0, 800))
        await_ready(p.west, "eu", "us")
        until(lambda: len(read(p.west, "us.pay")) == 800, "the records on the standby")
        p.command("link pause", p.east, "--link", "us")

        def is_behind():
            write(p.east, "us.pay", named("lost", 0, 100))
            time.sleep(1)
            return len(read(p.west, "us.pay")) < len(read(p.east, "us.pay"))

        until(is_behind, "the pause")
        end = len(read(p.east, "us.pay"))
        for group in ("eu.fraud", "unlinked"):
            commit(p.east, group, "us.pay", end)
        until(lambda: stored(p.west, "eu.fraud", "us.pay") == end, "the commit on the standby")
        p.act("kill", "east")
        p.command("failover", p.west, "--link", "eu")
        cut = p.command("failover", p.west, "--link", "us")["partitions"][0]["cut_offset"]
        need(cut < end, "inconclusive: nothing was lost")
        write(p.west, "us.pay", named("new", 0, 1000))
        attempt("link", "resume", "--bootstrap-server", p.west, "--link", "us")
        p.act("start", "east")
        for name in ("us", "eu"):
            p.command("rejoin", p.east, "--link", name)
        await_ready(p.east, "us", "eu")
        p.command("switchover", p.east, "--link", "eu")
        await_ready(p.west, "eu")

        consumer = Consumer({"bootstrap.servers": p.east, "group.id": "eu.report", **QUIET})
        consumer.committed([TopicPartition("eu.pay", 0)], 60)
        served = set()
        for offset in range(10, 301, 10):
            consumer.commit(offsets=[TopicPartition("eu.pay", 0, offset)], asynchronous=False)
            time.sleep(0.05)
        for _ in range(60):
            served.add(consumer.committed([TopicPartition("eu.pay", 0)], 60)[0].offset)
            time.sleep(0.05)

        wrong = strays(p, "eu.report")
        late = served_while_disarmed(p, cut + 500)
        need(late == {cut + 500}, f"after a commit of {cut + 500}, with the cut at {cut}, it served {sorted(late)}")

        for name in ("eu", "us"):
            p.command("switchover", p.east, "--link", name)
        offsets = {group: stored(p.east, group, "us.pay") for group in ("eu.fraud", "unlinked")}
        need(
            set(offsets.values()) == {cut} and served == {300},
            f"with the cut at {cut}, the writer serves {offsets}; after a commit of 300 it served {sorted(served)}",
        )
        need(not wrong, wrong)
        return "every offset is at the cut, and the commits stand"


main(check, mode="async")
