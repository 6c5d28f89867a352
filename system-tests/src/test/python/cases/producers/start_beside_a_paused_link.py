"""An ID that may be either link's starts again behind a cut line, while one link is paused. The other's lossless failover must
bring back no fenced instance."""

from lib import main
from restarts import restart_and_fail_over


def pause_and_cut(p):
    p.command("link alter", p.east, "--link", "link-b", "--degrade-after", "1s")
    p.command("link pause", p.east, "--link", "link-b")
    p.lag()


def check():
    return restart_and_fail_over(pause_and_cut)


main(check)
