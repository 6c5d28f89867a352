"""`verify` is run by a principal that may not see a linked topic. It must refuse, and not call the logs the same."""

from confluent_kafka.admin import NewTopic

from lib import attempt, create_topic, main, need, pair, until
from secured import Keys


def check():
    with pair("--mode", "sync", "--secured", "--combined") as p:
        keys = Keys(p)
        for name in ("cards", "news"):
            create_topic(keys.root["east"], NewTopic(name, 1, 1))

        def verify():
            return attempt("verify", "--bootstrap-server", p.west, "--peer-bootstrap-server", p.east, *keys.operator)

        until(lambda: "2 partitions.\nThe leaders' logs are the same" in verify().stdout, "equal logs")
        for cluster in ("east", "west"):
            keys.grant(cluster, "operator", "TOPIC", "cards", permission="DENY")
            until(lambda: "DENY ALL TOPIC cards" in keys.grants(cluster, "operator"), "the denial")
        done = verify()
        said = done.stdout + done.stderr
        need(done.returncode != 0 and "may not read topic 'cards'" in said, f"verify exits {done.returncode}: {said}")
        return "verify refuses, and names the topic"


main(check)
