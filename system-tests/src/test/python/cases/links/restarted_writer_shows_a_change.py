"""A topic is created behind a cut line, on a link that never degrades, so no client is told. The writer's broker then
restarts. It must still not show the topic, which a lossless failover would take back."""

from pathlib import Path

from confluent_kafka.admin import NewTopic

from deleting import topic_names
from lib import admin, main, need, pair, until
from nodes import nodes, restart
from synchronous import await_zero_loss, make_synchronous


def check():
    with pair("--mode", "sync", "--combined") as p:
        p.topics(old=1)
        await_zero_loss(p)
        make_synchronous(p, "never")
        p.lag()
        east = admin(p.east)
        east.create_topics([NewTopic("new", 1, 1)])
        until(Path(nodes(p, "east")[0]["log_dir"], "new-0").exists, "the writer has made the topic")
        need(topic_names(p.east) & {"old", "new"} == {"old"}, "it is shown before the restart")
        restart(p, "east")
        until(lambda: "old" in topic_names(p.east), "the broker names its topics")
        need("new" not in topic_names(p.east), "a restarted broker shows a topic that has not crossed")
        return "the topic stays hidden"


main(check, known="a restarted broker shows")
