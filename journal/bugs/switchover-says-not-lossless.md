# A switchover's report said `"lossless": false`

State: fixed
Found by: a model that tried 0.5.1 as a payments platform would, in `history --json`

## Cause

The field was a failover's verdict, and a switchover has none.

## Fix

A switchover's report is lossless unless it has a doubt. `FlipReport` says so as it is read, so the histories that 0.5.1 stored are right too.
The two readers that took the field for a failover's verdict now ask for the kind. A copy that may have shrunk before its cut withdraws a switchover's claim, as it does a failover's.

## Test

`cases/groups/share_group_has_the_name.py`, at its switchover.
