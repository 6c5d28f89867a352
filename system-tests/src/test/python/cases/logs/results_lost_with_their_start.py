"""As results_lost_with_power.py, with a pipeline that began only seconds before."""

from lib import main
from power import lose_results_with_power

# What a loss of power takes is up to the kernel.
main(
    lambda: lose_results_with_power(start_is_on_disk=False),
    known="have no result, in partitions that opened",
    race=True,
)
