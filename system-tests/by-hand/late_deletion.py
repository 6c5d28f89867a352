"""A deletion rests on a commit that a failover lost, and its application stays away for over five minutes. It must still be
refused, although another group has got as far. An operator's must pass by then, although the broker has restarted.
Run it with src/test/python/cases/run.
"""

import time

from confluent_kafka import KafkaError, KafkaException

from lib import main, named, need, pair, until, write
from logs import commit, trim
from polling import stored

WINDOW = 300


def deletes(servers, topic):
    try:
        trim(servers, topic, 10, seconds=90)
    except KafkaException as refused:
        need(refused.args[0].code() == KafkaError.POLICY_VIOLATION, f"inconclusive: {refused}")
        return False
    return True


def check():
    with pair("--combined") as p:
        p.topics(purged=1, tidied=1)
        for topic in ("purged", "tidied"):
            write(p.east, topic, named("r", 0, 10))
            commit(p.east, "g", topic, 3)
            until(lambda: stored(p.west, "g", topic) == 3, "the commit on the standby")
        commit(p.east, "other", "purged", 10)
        until(lambda: stored(p.west, "other", "purged") == 10, "another group's commit on the standby")
        p.settle()
        p.lag()
        commit(p.east, "g", "purged", 10)
        p.fail_over()
        over = time.monotonic() + WINDOW
        time.sleep(WINDOW / 3)
        p.act("stop", "west")
        p.act("start", "west")
        stored(p.west, "g", "tidied")
        need(not deletes(p.west, "tidied"), "a restart ended the five minutes")
        time.sleep(max(0, over + 5 - time.monotonic()))
        following = p.layout["clusters"]["west"]["clients"]
        wrong = ["a restart began the five minutes again"] * (not deletes(p.west, "tidied"))
        wrong += ["the late deletion took unread records"] * deletes(following, "purged")
        need(not wrong, wrong)
        commit(p.west, "g", "purged", 10)
        need(deletes(p.west, "purged"), "it is refused on a direct listener too")
        return "the late deletion waits for an operator"


main(check, mode="async")
