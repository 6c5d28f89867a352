# `lost` took a backup's rejoin for a failover

IDs: tools-5
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

A standby was replaced from a backup of its time as the writer. `lost` then told of a failover that had been a switchover, and no longer of the real one.

## Cause

Any rejoin's report counted as a sign of a failover.

## Fix

Not in a generation that a switchover began.

## Cost

None.

## Test

`replay/reports_around_a_rejoin.py`.
