"""A share group of one link reads another link's topic. What it has acknowledged must not come again after switchovers. After
the topic's lossy failover, a new record must not count as acknowledged because a lost one had its offset."""

from contextlib import nullcontext

from crossed_queues import check_across_links
from lib import main


def check():
    return check_across_links(lambda p: nullcontext(lambda: None))


main(check)
