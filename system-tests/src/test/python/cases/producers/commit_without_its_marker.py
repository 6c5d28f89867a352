"""The writer loses one marker of each of several acknowledged transactions, most of which had crossed. Each keeps its outcome
through a lossless failover, whatever its producer does next. One that was open, and loses a later record, is not committed.

Then the new writer loses power, and markers that had not crossed. Version 2 is mended, offsets too. A version 1 commit fails
`check` until the operator aborts it."""

import os

from books import come_back, lost
from coordinators import ONE_LOG
from lib import expect, main, need, pair, read, until, write
from markers import Unmarked, abort_by_hand, reboot, segment
from nodes import checked
from pipelines import stable_offset
from restores import accept_loss, await_problem
from synchronous import await_zero_loss, high_watermark, make_synchronous

OFFSETS = "__consumer_offsets"


def events(p, kind):
    return [event for event in p.command("history", p.west)["events"] if event["kind"] == kind]


def aborted_in(p):
    return sorted(each["topic"] for event in events(p, "failover") for each in event["report"]["aborted_transactions"])


def lose_markers(p):
    """Returns the commits."""
    idle, busy, added, aborted, live = (Unmarked(p, name, 1) for name in ("idle", "busy", "added", "aborted", "live"))
    joined = [Unmarked(p, f"joined{version}", version) for version in (1, 2)]
    unseen = Unmarked(p, "unseen", 2)
    commits = [idle, busy, added, *joined]
    for one in (*commits, live):
        one.commit()
    need(aborted.payer.finish(False) == 0, "inconclusive: it cannot abort")
    need(idle.payer.start() == 0, "inconclusive: the commit was not completed")
    busy.go_on("later")
    live.go_on("live")
    live.size = os.path.getsize(live.segment("east"))
    write(p.east, "live", ["lost"])
    added.add("added")
    for one in (*joined, aborted):
        one.add("later")

    make_synchronous(p, "1s")
    # Neither the standby nor the disks will show this one's loss, so it is left to the failover.
    p.lag()
    unseen.commit()
    unseen.go_on("later")
    commits.append(unseen)

    p.act("kill", "east")
    for one in (*commits, aborted, live):
        one.lose_marker()
    p.act("heal", "east")
    p.act("start", "east")
    # The standby compares all of one broker's logs at once.
    accept_loss(p, "aborted-0")

    for one in (*joined, aborted):
        one.go_on(one.name)
    need(aborted.payer.finish(True) == 0, "inconclusive: it cannot commit")
    return commits


def through_a_failover(p):
    commits = lose_markers(p)
    await_zero_loss(p)
    report, _ = p.fail_over()
    need(report["lossless"], f"inconclusive: {report['doubt']}")

    until(lambda: all(high_watermark(p.west, one.name) > 1 for one in commits), "their markers")
    wrong = [tear for one in commits for tear in one.tears(p.west)]
    for topic, due in (("aborted", ["r1"]), ("live", ["r0"])):
        if (shown := read(p.west, topic)) != due:
            wrong.append(f"{topic} shows {shown}")
    need(not wrong, "; ".join(wrong))
    # A slow coordinator's answers join the report after the opening.
    until(
        lambda: aborted_in(p) == ["joined1", "joined2", "later", "later", "live"],
        "a report of the open transactions alone",
    )
    come_back(p, "east")
    _, saved = lost(p, "west")
    need(saved["unacknowledged"] == 5, f"the quarantine has other than the five aborted records: {saved}")


def through_a_loss_of_power(p, unproven, unsent):
    await_zero_loss(p)
    for one in (unproven, unsent):
        one.begin("west")
    p.act("cut", "west", "--to", "east")
    unsent.payer.add_offset("idle-whole", 1)
    offsets_size = os.path.getsize(segment(p, "west", OFFSETS))
    for one in (unproven, unsent):
        one.commit()
        one.add("later")
    p.act("kill", "west")
    for one in (unproven, unsent):
        one.lose_marker()
    os.truncate(segment(p, "west", OFFSETS), offsets_size)
    reboot(p, "west")
    p.act("heal", "west")
    p.act("start", "west")

    await_problem(p.west, "transactions-hanging", "unproven-0")
    until(lambda: not unsent.tears(p.west), "the commit that its epoch proves")
    expect(stable_offset(p.west, "unsent", "idle-whole") == 1, "its offset is lost")
    need(checked(p.west)[0] != 0 and len(events(p, "unproven")) == 1, "check passes, or the history is wrong")
    need(abort_by_hand(p.west, unproven.payer, "unproven") == 0, "the operator cannot abort it")
    until(lambda: "transactions-hanging" not in checked(p.west)[1], "the end of the problem")


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(later=1)
        make_synchronous(p, "never")
        carried = [Unmarked(p, name, version, begins=False) for name, version in (("unproven", 1), ("unsent", 2))]
        through_a_failover(p)
        through_a_loss_of_power(p, *carried)
        return "every transaction kept its outcome, or is named"


main(check)
