"""The standby loses power, and the writer dies before it is back. A plain pipeline's commit must not survive the failover
without the results that were acknowledged before it. CONTROL=1 only kills the standby. With YOUNG=1 the group is only
seconds old, so that its start may be lost too.
"""

from lib import main
from power import lose_results_with_power

main(lose_results_with_power, mode="async")
