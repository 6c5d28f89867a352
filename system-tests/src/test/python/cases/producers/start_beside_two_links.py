"""An ID that may be either link's starts again behind a cut line. A lossless failover must bring back no fenced instance."""

from lib import main
from restarts import restart_and_fail_over


def check():
    return restart_and_fail_over(lambda p: p.lag())


main(check)
