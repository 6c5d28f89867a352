# No check of a rolling upgrade under load

IDs: K67 (the upgrade)
State: no bug
Found by: a model testing the upgrade from 0.3.0

## Test

`system-tests/by-hand/upgrade.py` needs the previous release, so the suite does not run it. On a secured pair of 2 x 3 brokers, its plans `whole` and `mixed` each passed their one run:
48,262 and 46,503 records, and 5,238 and 5,334 commits, over three failovers.

`driver-back` passed its one run, with 79,345 records and 6,421 commits over four failovers. `drivers-last` failed its first on [a false report of a lost end](replaced-stamp-passes-for-a-restore.md),
and passed with that fixed: 53,563 records and 6,327 commits.
