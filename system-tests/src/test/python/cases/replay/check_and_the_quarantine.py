"""The topics take writes with one replica, but the quarantine needs two. With one broker left, `check` must fail."""

from lib import Short, main, pair, until
from nodes import checked


def check():
    with pair("--set", "min.insync.replicas=1", brokers=2) as p:
        p.topics(t=1)
        p.settle()
        until(lambda: checked(p.west)[0] == 0, "check passes")
        p.act("stop", "west/202")

        def fails():
            code, problems = checked(p.west)
            return code == 1 and "internal-replicas" in problems

        try:
            until(fails, "check fails")
        except Short:
            raise Short(f"with one replica of the quarantine, check gives {checked(p.west)}") from None
        return "check names the internal topics"


main(check)
