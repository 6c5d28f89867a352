"""A level link's writer comes back with an empty disk behind a cut line, and someone creates a topic there. That must
not degrade the link: the failover which keeps the standby's records is then still lossless."""

from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

from emptied import start_on_new_disk
from lib import admin, attempt, main, named, need, pair, read, write
from restores import await_problem
from synchronous import await_zero_loss


def is_created(servers, name):
    client = admin(servers)
    try:
        client.create_topics([NewTopic(name, 1, 1)], request_timeout=25)[name].result()
        return True
    except KafkaException:
        return False


def check():
    with pair("--mode", "sync") as p:
        p.topics(pay=1)
        write(p.east, "pay", named("p", 0, 10))
        await_zero_loss(p)
        p.act("wipe", "east/101")
        p.lag()
        start_on_new_disk(p)
        await_problem(p.east, "writer-in-doubt")
        need(not is_created(p.east, "other"), "the change was acknowledged without the standby")
        failover = attempt("failover", "--bootstrap-server", p.west, "--depose-live-writer")
        need(failover.returncode == 0, f"no lossless failover: {failover.stderr}")
        need(read(p.west, "pay") == named("p", 0, 10), "the standby gave up records")
        return "the change waited, and the failover was lossless"


main(check)
