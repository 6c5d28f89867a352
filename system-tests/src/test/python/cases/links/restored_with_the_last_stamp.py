"""The writer is restored from a backup that has all of its metadata, and lacks records that the standby holds.

Its controller is killed to stretch the second in which that is so. The standby must keep its copy.
"""

from lib import main
from restores import restore_without_controller

main(lambda: restore_without_controller("east"), mode="async")
