# A rejoin's dry run said that nothing would go from partitions that it could not see

IDs: tools-4
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

With a broker of the old writer still down, the dry run exited with 0 and missed 70 records.

## Cause

It added up what the leaders found, and a partition without a leader on either cluster added nothing.

## Fix

It names such a partition and waits for it, as the rejoin itself does.

## Cost

No dry run while a partition is offline.

## Test

`replay/reports_around_a_rejoin.py`.
