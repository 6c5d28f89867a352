"""Behind a cut line, a synchronous link that never degrades lists no group or transactional ID that has not crossed."""

from coordinators import commit, instance, is_silent
from lib import main, need, pair, until
from synchronous import is_stored, make_synchronous
from wire import Wire

LOADING = 14
LISTS = {"groups": (16, 0, b"", 0), "transactions": (66, 0, b"\0\x01\x01\0", 5)}


def listed(p, what):
    """The error code, and whether the answer has the newcomer."""
    wire = Wire(p.east)
    return wire.error(*LISTS[what]), b"newcomer" in wire.answer


def check():
    with pair("--combined", "--set", "offsets.topic.num.partitions=1") as p:
        p.topics(newcomer=1)
        make_synchronous(p, "never")
        until(lambda: all(listed(p, what) == (0, False) for what in LISTS), "both lists")

        p.lag()
        acknowledged = commit(p, "newcomer", 1)
        need(is_silent(instance(p, "newcomer").init_transactions), "a producer was started")
        until(lambda: not acknowledged() and is_stored(p, "__consumer_offsets", b"newcomer"), "the commit in the log")
        for what in LISTS:
            answers = []
            until(lambda: answers.append(listed(p, what)) or answers[-1] != (0, False), f"the start reaches the {what}")
            need(answers[-1] == (LOADING, False), f"the list of {what} has what has not crossed")

        p.act("heal", "east")
        until(lambda: all(listed(p, what) == (0, True) for what in LISTS), "both lists with the newcomer")
        return "the lists waited"


main(check)
