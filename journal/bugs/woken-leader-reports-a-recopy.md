# A standby's deposed leader reported a recopy, and ended the protection

IDs: history-5
State: fixed
Found by: a model checking its record of clients' requests against release 0.5.0

## How it showed

A broker woke from a freeze. `history` then said that whole partitions were being copied again, and once the standby stopped being level for 3 s.

## Cause

It still took itself for the leader, and its old log ended before what the writer had compacted. Only a comparison that vouches for the writer asked the controller first.

## Fix

An alignment confirms its leaders with the controller before it changes a log, or calls the writer short. The finder proposed that the controller check an epoch, but one of release 0.5.0 would ignore it.

## Cost

One read of the controller for each batch that changes a log. Copies that need no change are attached before it, and a switchover's stale shadows skip it.

## Test

`logs/woken_leader.py` wakes the broker while its controller is frozen.
