"""Unlinked pipelines must go on, and start again, whatever becomes of a link of some topics and all groups: while it waits for
a standby that is cut off, and once it has been failed over. Their broker restarts each time, with their offsets open.
After the failback, the instances that they fenced meanwhile must stay fenced. An unlinked share group must be served too."""

import time
from contextlib import contextmanager

from coordinators import ONE_LOG, is_silent
from lib import Java, Short, expect, main, need, pair, until, write
from linking import await_ready
from nodes import checked
from pipelines import Librdkafka, Pipeline, libraries, link_some_topics


@contextmanager
def noting_failure():
    try:
        yield
    except Short as failure:
        expect(False, str(failure))


def crash_under(p, pipelines):
    with noting_failure():
        for pipeline in pipelines:
            pipeline.prepare()
    p.act("kill", "east")


@noting_failure()
def go_on(running, restarting):
    for pipeline in running:
        pipeline.commit()
    for pipeline in restarting:
        pipeline.start()
    for pipeline in running + restarting:
        pipeline.run()


@noting_failure()
def read_as_a_queue(p):
    member, end = Java(p, "member", "ShareReader", p.east, "input"), time.monotonic() + 90
    while "job" not in member.lines and time.monotonic() < end:
        write(p.east, "input", ["job"])
        time.sleep(0.5)
    member.process.kill()
    need("job" in member.lines, "a share group of an unlinked topic gets nothing")


def check():
    with pair("--combined", "--no-link", *ONE_LOG, rtt_ms=20) as p:
        link_some_topics(p, "--degrade-after", "never")
        east = libraries(p, "east")
        running, restarting = (
            [Pipeline(library, p.east, f"{name}-{kind}") for name, library in east.items()]
            for kind in ("running", "restarting")
        )
        fenced = Pipeline(Librdkafka(p.east), p.east, "service")
        fenced.run()
        # Its offsets' marker will come to a broker that did not take them, once the link is lost.
        slow = Pipeline(Librdkafka(p.east), p.east, "slow", sink="input")
        slow.must("begin")
        slow.write()
        slow.must("offsets input 0")
        # A linked commit waits until both logs have crossed.
        linked = Pipeline(Librdkafka(p.clients), p.clients, "linked", "linked", "linked")
        linked.run()
        linked.prepare()

        p.lag()
        need(is_silent(linked.library.producers["linked"].commit_transaction), "a linked commit was answered")
        crash_under(p, running + restarting)
        p.act("start", "east")
        go_on(running, restarting)
        with noting_failure():
            until(lambda: "transactions of linked cannot end" in checked(p.east)[1], "check names the linked commit")

        crash_under(p, running + restarting)
        need(p.command("failover", p.west)["lossless"], "inconclusive: the failover was not lossless")
        p.act("heal", "east")
        p.act("start", "east")
        until(lambda: p.command("status", p.east)["phase"] == "DEPOSED", "east has heard of the failover")
        go_on([slow], [])
        read_as_a_queue(p)
        go_on(running, restarting)
        Pipeline(Librdkafka(p.east), p.east, "service")
        # Its latest instance has written nothing, and the next broker does not know what the earlier ones wrote.
        p.act("kill", "east")
        p.act("start", "east")

        p.command("rejoin", p.east)
        await_ready(p.east, "main")
        p.command("switchover", p.east)
        answers = [fenced.ask(order) for order in ("begin", "send output zombie", "commit")]
        with noting_failure():
            need(answers[-1] != "ok", "the fenced instance committed after the failback")
            for pipeline in running:
                pipeline.run()
        go_on([], restarting)
        return "the pipelines went on, and the fenced instance did not"


main(check)
