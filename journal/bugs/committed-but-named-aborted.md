# A cut-over named committed transactions as aborted

IDs: 0.5.0 platform-5
State: fixed
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

26 of 28 in `aborted_transactions` had a confirmed commit.

## Cause

The names were stored before the abort, and never compared with the outcome.

## Fix

Each is stored with a log, its producer and an offset, and is named once its marker there is an abort's. Until then `migrate status` calls its outcome unknown. The names now also outlast a cut-over that is given up.

## Test

`cases/migration/reports_are_true.py`, which caught a first form that stored the outcome and still printed the old list. `CutoverTest` fails without the markers.
