"""The writer is restored from a backup that has all of its metadata, and lacks records that the standby holds.

Its controller is killed to stretch the second in which that is so. The standby should keep its copy.
"""

from lib import main
from restores import restore_without_controller

main(
    lambda: restore_without_controller("east"),
    known="the standby has 10 of 110 acknowledged records, and 100 are in quarantine",
)
