"""As share_group_across_links, but the topic's lossy failover opens after Kafka has been given the group's state, and before
that is in force."""

from contextlib import contextmanager

from crossed_queues import check_across_links
from holding import Hold
from lib import main
from nodes import nodes


@contextmanager
def installing(p):
    hold = Hold(p, nodes(p, "east")[0], "io.twinlog.agent.groups.share.ShareResets", "sync")
    yield hold.wait
    hold.release()


def check():
    return check_across_links(installing)


main(check)
