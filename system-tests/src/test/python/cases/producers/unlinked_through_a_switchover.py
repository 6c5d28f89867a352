"""A link has some topics and all groups. Pipelines on both clusters use only unlinked topics, and hold only offsets while the link
is switched over. Each must then commit, with a result or without, and go on. So must the link's own, on the other cluster, and
one whose input left the link after it had sent its offsets."""

from coordinators import ONE_LOG
from lib import comes_true, main, need, pair, read
from linking import await_ready, create_topics
from pipelines import Pipeline, libraries, link_some_topics
from txns import JAVA_3, Txns


def check():
    with pair("--combined", "--no-link", *ONE_LOG, rtt_ms=20) as p:
        create_topics(p, "linked-at-first")
        link_some_topics(p)
        east = {**libraries(p, "east"), "java-3": Txns(p, "java-3", JAVA_3, p.east)}
        places = [
            (east, p.east, "east", ()),
            (libraries(p, "west"), p.west, "west", ()),
            (libraries(p, "clients"), p.clients, "linked", ("linked", "linked")),
            (east, p.east, "leaving", ("linked-at-first",)),
        ]
        quiet, writing = (
            [
                Pipeline(library, servers, f"{place}-{name}-{kind}", *topics)
                for each, servers, place, topics in places
                for name, library in each.items()
            ]
            for kind in ("quiet", "writing")
        )
        for pipeline in quiet + writing:
            pipeline.prepare()
        p.command("link alter", p.east, "--topics", "linked", "--drop-in-use")
        for new, old in ((p.west, p.east), (p.east, p.west)):
            await_ready(new, "main")
            p.command("switchover", new)
            await_ready(old, "main")
            for pipeline in writing:
                pipeline.write()
            for pipeline in quiet + writing:
                pipeline.commit()
            for pipeline in writing:
                # Its marker there can land after that of its offsets.
                is_shown = comes_true(lambda one=pipeline: one.result() in read(one.servers, one.sink))
                need(is_shown, f"{pipeline.result()} is missing")
            for pipeline in quiet + writing:
                pipeline.prepare()
        return f"{len(quiet + writing)} pipelines went through two switchovers without an abort"


main(check)
