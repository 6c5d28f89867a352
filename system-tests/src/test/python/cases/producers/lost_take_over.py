"""A second instance takes a transactional ID over while the line is cut, and the failover loses that. The instance that it
fenced must stay fenced, and the writer must have let the second one start."""

from lib import main, need, pair, read, until
from settling import Payer


def check():
    with pair() as p:
        p.topics(pay=1)
        zombie = Payer(p.east, "twice", 1, "pay").pay()
        until(lambda: read(p.west, "pay"), "the commit on the standby")
        p.settle()
        p.lag()
        Payer(p.east, "twice", 1, "pay")
        need(zombie.is_fenced(p.east), "inconclusive: the old writer has not fenced it")
        p.fail_over()
        need(zombie.is_fenced(p.west), "the fenced instance can go on")
        return "it stayed fenced"


main(check, known="the fenced instance can go on", mode="async")
