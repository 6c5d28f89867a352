"""An ID that may be either link's starts again while one link's copies stand still, so that the start crosses on the other
alone. The first link's lossless failover must bring back no fenced instance."""

from lib import main
from misspelling import before
from restarts import restart_and_fail_over


def check():
    return restart_and_fail_over(lambda p: before(p, "east", {b"link-a"}, b"DescribeSources"))


main(check)
