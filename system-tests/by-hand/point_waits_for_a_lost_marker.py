"""A degraded writer loses power, and a version 2 commit marker that never crossed. Until it has written that again, the
standby must keep none of the commit: a lossy failover would abort the one part. The standby's readers see what that would keep.
The writer needs under a second, so a pass proves little."""

import time

from confluent_kafka import IsolationLevel, TopicPartition
from confluent_kafka.admin import OffsetSpec

from coordinators import ONE_LOG
from lib import admin, main, need, pair, patiently
from markers import Unmarked, reboot
from synchronous import await_zero_loss

ROUNDS = 3


def is_shown(client, topic):
    partition = TopicPartition(topic, 0)
    asked = {partition: OffsetSpec.latest()}
    ends = patiently(
        lambda: client.list_offsets(asked, isolation_level=IsolationLevel.READ_COMMITTED)[partition].result(30)
    )
    return ends.offset > 0


def seconds_torn(p, one):
    client, since, deadline = admin(p.west), None, time.monotonic() + 120
    while True:
        need(time.monotonic() < deadline, "inconclusive: the standby never shows the commit")
        other_part = is_shown(client, one.whole)
        if is_shown(client, one.name):
            return time.monotonic() - since if since else 0
        since = since or (other_part and time.monotonic())
        time.sleep(0.01)


def check():
    with pair("--combined", *ONE_LOG) as p:
        p.topics(later=1)
        torn = []
        for turn in range(ROUNDS):
            one = Unmarked(p, f"paid{turn}", 2)
            await_zero_loss(p)
            p.lag()
            one.commit()
            one.add("later")
            p.act("kill", "east")
            one.lose_marker()
            reboot(p, "east")
            p.act("start", "east")
            p.act("heal", "east")
            torn.append(round(seconds_torn(p, one), 2))
        need(not any(torn), f"the point kept half of a commit, for these seconds: {torn}")
        return "the point kept each commit whole"


main(check)
