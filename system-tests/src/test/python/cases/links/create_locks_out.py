"""A following listener serves only its link. So `link create` and `link alter` must refuse to make one of a listener
whose clients use other topics or groups, on either cluster, and must name them."""

from confluent_kafka.admin import NewTopic

from lib import admin, attempt, create_topic, main, need, pair, patiently, write
from linking import commit, create_topics
from nodes import link, nodes


def refused(done, *names):
    need(done.returncode == 1, f"the command exited {done.returncode}, and would lock out the clients of {names}")
    need(all(name in done.stderr for name in names), f"the refusal does not name {names}: {done.stderr}")


def check():
    with pair("--no-link") as p:
        for cluster in (p.east, p.west):
            attempt("open", "--bootstrap-server", cluster)
        east, west = (f"127.0.0.1:{nodes(p, name)[0]['ports']['CLIENTS']}" for name in ("east", "west"))
        peers = [p.layout["clusters"][name]["peer"] for name in ("east", "west")]
        create_topics(p, "payments", "rates", "reports")
        create_topic(admin(p.west), NewTopic("local", 1, 1))
        for servers, topic in ((east, "payments"), (east, "rates"), (p.east, "reports"), (west, "local")):
            write(servers, topic, ["one"], **{"enable.idempotence": False})
        patiently(lambda: commit(east, "audit", "payments", 1))
        narrow = ("--topics", "payments", "--groups", "billing")
        for more in (("--dry-run",), ()):
            done = link(p, *peers, *narrow, *more)
            refused(done, "topic rates", "group audit", "topic local")
            need("reports" not in done.stderr and "payments" not in done.stderr, f"named in vain: {done.stderr}")
        write(east, "rates", ["two"])

        made = link(p, *peers, *narrow, "--drop-in-use")
        need(made.returncode == 0, f"--drop-in-use is no way on: {made.stderr}")
        refused(attempt("link", "alter", "--bootstrap-server", p.east, "--follow-listener", "DIRECT"), "topic reports")
        return "both commands refuse, and name what is in use"


main(check)
