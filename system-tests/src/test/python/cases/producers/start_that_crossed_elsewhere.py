"""An ID that may be either link's starts again while one link is paused, so that the start crosses on the other alone. The
paused link's lossless failover must bring back no fenced instance."""

from lib import main
from restarts import restart_and_fail_over


def check():
    return restart_and_fail_over(lambda p: p.command("link pause", p.west, "--link", "a"))


main(check)
