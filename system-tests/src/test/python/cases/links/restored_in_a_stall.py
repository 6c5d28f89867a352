"""The writer is restored from a backup of a time in which the standby's controller was frozen, and records went on crossing.

The standby must keep its copy.
"""

from lib import main
from restores import restore_without_controller

main(lambda: restore_without_controller("west"), mode="async")
