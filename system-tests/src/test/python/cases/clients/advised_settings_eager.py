"""The manual leaves a member with an eager assignor its default trigger, which outlasts the outage. With the other
settings for a silent region, a lossless failover must take none of its partitions."""

from lib import main
from tailers import advice, fail_over_under_members

main(lambda: fail_over_under_members(*(each for each in advice() if "trigger" not in each and "Assignor" not in each)))
