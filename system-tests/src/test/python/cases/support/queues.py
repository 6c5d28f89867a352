"""Members of the share group "queue" that hold their first record, and acknowledge the others one by one."""

from lib import Java, need, until

SETTINGS = (
    *("--set", "group.share.min.heartbeat.interval.ms=500", "--set", "group.share.heartbeat.interval.ms=500"),
    *("--set", "group.share.max.record.lock.duration.ms=600000", "--set", "group.share.record.lock.duration.ms=600000"),
)


def run_queue(p, servers, step):
    program = Java(p, "queue", "Queue", servers, step)
    until(lambda: "done" in program.lines, f"the step {step}", 120)
    return program.lines[:-1]


def take(p, cluster, *steps):
    """A member that has fetched, and the values that it got. It fetches no more."""
    member = Java(p, f"member-{cluster}", "Queue", getattr(p, cluster), *steps, "hold")
    until(lambda: "holding" in member.lines, "the first record is held", 120)
    return member, member.lines[: member.lines.index("holding")]


def acknowledge_next(member, value):
    member.tell("next")
    until(lambda: f"confirmed {value}" in member.lines, f"the acknowledgement of {value}")


def need_only(got, due):
    need(set(got) <= set(due), f"an acknowledged record was delivered again: {got}")
    need(got == due, f"of {due}, only {got} were delivered")
