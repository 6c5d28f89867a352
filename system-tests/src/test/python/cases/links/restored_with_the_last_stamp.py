"""The writer is restored from a backup that has all of its metadata, and lacks records that the standby holds.

Its controller is frozen to stretch the second in which that is so. The standby should keep its copy.
"""

from lib import main
from restores import restore_while_frozen

main(
    lambda: restore_while_frozen("east"),
    known="the standby has 10 of 110 acknowledged records, and 100 are in quarantine",
)
