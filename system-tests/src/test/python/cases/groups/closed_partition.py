"""One partition of two has no leader on the standby at a failover, and stays closed. The group's offset there is past the
cut to come. A Java member must read the open partition and commit, and the admin client must not say that the group has no
offset in the closed one. Once that opens, the member must skip nothing there.

Another group's offsets lie below the logs' starts, of which one is past a gap. Only there may it be raised. So must that of
a Java and a librdkafka member that join while the partition is closed, or they would jump to its end. The same holds for a Java
consumer with assign(). That such a consumer waits for all its offsets, if one is past the cut to come, is an open bug."""

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewTopic

from lib import QUIET, Java, Short, admin, comes_true, main, missing, named, need, pair, until, write
from logs import extent, named_in, state, trim
from polling import Polling, finish, stored

EARLY = ("java", "librdkafka", "assigned")


def check():
    with pair("--combined", brokers=2) as p:
        east, west = admin(p.east), admin(p.west)
        east.create_topics([NewTopic("t", 2, 1)])["t"].result(30)
        until(lambda: "t" in west.list_topics(timeout=30).topics, "the topic on the standby")
        placed = {each.replicas[0]: index for index, each in west.list_topics("t", 30).topics["t"].partitions.items()}
        need(len(placed) == 2, "inconclusive: both partitions are on one broker")
        opened, closed = placed[201], placed[202]
        p.settle()
        p.act("stop", "west/202")
        for index in (0, 1):
            write(p.east, "t", named("old", 0, 100), index)
        trim(p.east, "t", 20, closed)
        p.act("start", "west/202")
        until(lambda: state(p.west, "t", closed).leader == 202, "the copy has a leader again", 90)
        for index in (0, 1):
            until(lambda: extent(p.west, "t", index)[1] == 100, "the records on the standby", 90)
        until(lambda: named_in(p, p.west, "gap") == {"t"}, "the gap in the history", 90)
        trim(p.east, "t", 20, opened)
        consumer = Consumer({"bootstrap.servers": p.east, "group.id": "g", **QUIET})
        offsets = [TopicPartition("t", opened, 100), TopicPartition("t", closed, 130)]
        consumer.commit(offsets=offsets, asynchronous=False)
        behind = Consumer({"bootstrap.servers": p.east, "group.id": "behind", **QUIET})
        behind.commit(offsets=[TopicPartition("t", index, 5) for index in (0, 1)], asynchronous=False)
        for group in EARLY:
            early = Consumer({"bootstrap.servers": p.east, "group.id": group, **QUIET})
            early.commit(offsets=[TopicPartition("t", opened, 100), TopicPartition("t", closed, 5)], asynchronous=False)
            until(lambda: stored(p.west, group, "t", closed) == 5, "an early group's commit on the standby")
        p.settle()
        for index in (0, 1):
            until(lambda: stored(p.west, "behind", "t", index) == 5, "the other group's commit on the standby")
            until(lambda: extent(p.west, "t", index)[0] == 20, "the deletion on the standby")
        until(lambda: stored(p.west, "g", "t", closed) == 130, "the commit on the standby")
        alive = f"127.0.0.1:{p.layout['clusters']['west']['brokers'][0]['ports']['DIRECT']}"
        p.act("stop", "west/202")
        report, _ = p.fail_over()
        need(report["pending"], "inconclusive: no partition stayed closed")

        tool = Java(p, "tool", "Offsets", alive)
        until(lambda: tool.lines, "the admin client's answer", 120)
        write(alive, "t", named("new", 0, 100), opened)
        member = Java(p, "member", "Reader", alive, "t", "group.id=g", "auto.commit.interval.ms=500")
        until(lambda: "Adding newly assigned" in open(f"{p.folder}/member.log").read(), "the member joins", 120)
        try:
            until(lambda: stored(alive, "g", "t", opened) == 200, "a commit in the open partition")
        except Short:
            raise Short(
                f"the member is held up, with {len(member.lines)} lines; the admin client: {tool.lines}"
            ) from None
        need(tool.lines == ["failed"], f"the admin client listed only {tool.lines}")

        own = ("group.id=g", "client.id=uncovered", "assign=all", "enable.auto.commit=false")
        uncovered = Java(p, "uncovered", "Reader", alive, "t", *own)
        early = {
            "java": Java(p, "early", "Reader", alive, "t", "group.id=java").lines,
            "assigned": Java(p, "assigned", "Reader", alive, "t", "group.id=assigned", "assign=all").lines,
            "librdkafka": Polling(alive, "librdkafka", lambda c: c.subscribe(["t"])).seen,
        }
        for group, seen in early.items():
            until(lambda: "new99" in seen, f"{group} reads the open partition", 120)

        write(alive, "t", ["open"], opened)
        waits = not comes_true(lambda: "open" in uncovered.lines, 5)
        uncovered.process.kill()

        member.tell("hold")
        until(lambda: "holding" in member.lines, "the member is busy")
        p.act("start", "west/202")
        late = named("late", 0, 100)
        write(p.west, "t", late, closed)
        need(stored(p.west, "g", "t", closed) == 100, "the member's commits kept its offset past the cut")
        raised = [stored(p.west, "behind", "t", index) for index in (opened, closed)]
        # A failover that could not read the history raises them all.
        need(
            raised == [20 if report.get("gaps") is None else 5, 20],
            f"offsets below the starts of the open and the closed partition are at {raised}",
        )
        member.tell("go")
        until(lambda: late[-1] in member.lines, "the member reads the other partition")
        gone = missing(late, member.lines)
        need(not gone, gone)
        finish(p.west, "t", early.values(), closed)
        skipped = {group: gone for group, seen in early.items() if (gone := missing(named("old", 20, 100), seen))}
        need(not skipped, f"members that joined while the partition was closed: {skipped}")
        need(not waits, "a consumer with assign() waits for all its offsets")
        return "the closed partition held up no other"


main(check, known="^a consumer with assign", mode="async")
