"""A member with group.protocol=streams never gets the answer that names its tasks, and reports that it holds none. It must be
told them again, also by the next writer."""

from lib import Java, main, need, pair, until
from synchronous import await_zero_loss

LONG_SESSIONS = [f"--set=group.streams.{most}session.timeout.ms=300000" for most in ("", "max.")]


def check():
    with pair("--combined", "--mode", "sync", *LONG_SESSIONS) as p:
        p.topics(t=2)
        member = Java(p, "member", "LosesTasks", p.east)

        def need_tasks(cluster, who):
            before = len(member.lines)
            member.tell(cluster)
            until(lambda: len(member.lines) > before, "an answer")
            need(member.lines[-1] == "[0, 1]", f"{who} answered a member that holds nothing with {member.lines[-1]}")

        until(lambda: member.lines, "the first assignment")
        need_tasks(p.east, "the writer")
        await_zero_loss(p)
        p.command("switchover", p.west)
        need_tasks(p.west, "the next writer")
        return "the member was told its tasks again"


main(check)
