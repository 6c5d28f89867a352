"""The writer loses one marker of each of several acknowledged transactions: some that had crossed, and some that had not. Each
keeps its outcome through a lossless failover, whatever its producer does next, and one that was open is not committed.

Then the new writer loses three, of producers that the failover brought. Two have been compacted out of its coordinator's log. The
standby's word mends the one that had crossed, and the other fails `check` until the operator aborts it."""

import os
import struct
from pathlib import Path

from books import come_back, lost
from coordinators import ONE_LOG
from lib import admin, main, need, pair, read, until
from markers import Unmarked, batches, segment
from nodes import checked
from pipelines import stable_offset
from restores import accept_loss, await_problem
from settling import Payer
from synchronous import await_zero_loss, high_watermark, make_synchronous
from wire import NOT_LEADER, Wire, compact

OFFSETS = "__consumer_offsets"


def events(p, kind):
    return [event for event in p.command("history", p.west)["events"] if event["kind"] == kind]


def aborted_in(p):
    return sorted(each["topic"] for event in events(p, "failover") for each in event["report"]["aborted_transactions"])


def begin_in_a_new_topic(p, name):
    """The producer's earlier commit has gone with an earlier topic of that name."""
    p.topics(**{name: 1})
    payer, east = Payer(p.east, name, 1, name).pay(), admin(p.east)
    need(payer.add("later") == 0, "inconclusive: the commit was not completed")
    east.delete_topics([name])[name].result(60)
    p.topics(**{name: 1})
    until(lambda: payer.add(name) == payer.produce(name, 1) == 0, "a record in the new topic")


def lose_markers(p):
    """Returns the commits, of which the last two have offsets."""
    idle, busy, added, aborted, live = (Unmarked(p, name, 1) for name in ("idle", "busy", "added", "aborted", "live"))
    joined, unsent = ([Unmarked(p, f"{name}{version}", version) for version in (1, 2)] for name in ("joined", "unsent"))
    crossed = [idle, busy, added, *joined]
    for one in (*crossed, live):
        one.commit()
    need(aborted.payer.finish(False) == 0, "inconclusive: it cannot abort")
    need(idle.payer.start() == 0, "inconclusive: the commit was not completed")
    busy.go_on("later")
    live.go_on("live")
    added.add("added")
    for one in (*joined, aborted):
        one.add("later")
    begin_in_a_new_topic(p, "remade")

    p.lag()
    for one in unsent:
        one.payer.add_offset("idle-whole", 1)
    offsets_size = os.path.getsize(segment(p, "east", OFFSETS))
    for one in unsent:
        one.commit()
        one.add("later")
    p.act("kill", "east")
    for one in (*crossed, aborted, *unsent):
        one.lose_marker()
    os.truncate(segment(p, "east", OFFSETS), offsets_size)
    p.act("heal", "east")
    p.act("start", "east")
    # The standby compares all of one broker's logs at once.
    accept_loss(p, "aborted-0")

    for one in (*joined, aborted):
        one.go_on(one.name)
    need(aborted.payer.finish(True) == 0, "inconclusive: it cannot commit")
    for one in unsent:
        one.payer.add_offset("idle-whole", 2)
    return crossed + unsent


def through_a_failover(p):
    commits = lose_markers(p)
    await_zero_loss(p)
    report, _ = p.fail_over()
    need(report["lossless"], f"inconclusive: {report['doubt']}")

    until(lambda: all(high_watermark(p.west, one.name) > 1 for one in commits), "their markers")
    wrong = [tear for one in commits for tear in one.tears(p.west)]
    for topic, due in (("aborted", ["r1"]), ("live", ["r0"]), ("remade", [])):
        if (shown := read(p.west, topic)) != due:
            wrong.append(f"{topic} shows {shown}")
    for one in commits[-2:]:
        if (offset := stable_offset(p.west, one.name, "idle-whole")) != 1:
            wrong.append(f"{one.name} committed offset 1, and its group has {offset}")
    need(not wrong, "; ".join(wrong))
    # A slow coordinator's answers join the report after the opening.
    until(
        lambda: aborted_in(p) == ["joined1", "joined2", "later", "live", "remade"],
        "a report of the open transactions alone",
    )
    come_back(p, "east")
    _, saved = lost(p, "west")
    need(saved["unacknowledged"] == 5, f"the quarantine has other than the five aborted records: {saved}")


def abort_by_hand(servers, payer, topic):
    marker = struct.pack(">qh?", payer.producer_id, payer.epoch, False)
    body = b"\0\x02" + marker + b"\x02" + compact(topic) + b"\x02" + bytes(11)
    return Wire(servers).error(27, 1, body, -6)


def remove_batch(file, index):
    """As compaction would."""
    kept = list(batches(file))
    del kept[index]
    Path(file).write_bytes(b"".join(kept))


def without_a_past(p, noted, unproven, carried):
    await_zero_loss(p)
    for one in (noted, unproven, carried):
        one.begin("west")
    noted.commit()
    noted.add("later")
    p.act("cut", "west", "--to", "east")
    carried.commit()
    carried.add("later")
    unproven.commit()
    unproven.add("later")
    noted.add("noted")
    p.act("kill", "west")
    # The completion that the last two addings follow.
    remove_batch(segment(p, "west", "__transaction_state"), -3)
    for one in (noted, unproven, carried):
        one.lose_marker()
    p.act("heal", "west")
    p.act("start", "west")
    await_problem(p.west, "writer-short", "noted-0")
    p.command("link accept-restore", p.west)

    await_problem(p.west, "transactions-hanging", "unproven-0")
    until(lambda: not noted.tears(p.west) + carried.tears(p.west), "the two commits that can be proven")
    need(checked(p.west)[0] != 0 and len(events(p, "unproven")) == 1, "check passes, or the history is wrong")
    unproven.add("unproven")
    code = unproven.payer.produce("unproven", 1)
    need(code == NOT_LEADER, f"a write that would join the hanging transaction gets {code}")
    need(abort_by_hand(p.west, unproven.payer, "unproven") == 0, "the operator cannot abort it")
    unproven.go_on("unproven")
    until(lambda: "transactions-hanging" not in checked(p.west)[1], "the end of the problem")


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(later=1)
        make_synchronous(p, "1s")
        carried = [Unmarked(p, name, 1, begins=False) for name in ("noted", "unproven", "carried")]
        through_a_failover(p)
        without_a_past(p, *carried)
        return "every transaction kept its outcome, or is named"


main(check)
