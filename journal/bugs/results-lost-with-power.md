# A commit outlives results that the standby lost with its power

IDs: hist-3
State: open
Found by: a model testing histories of clients' requests

## How it showed

The standby lost power, and the writer died before it was back. The failover kept a plain pipeline's commit, and opened partitions whose tails were gone: 96 of 400 inputs never got a result.

## Cause

Safe offsets are stored every 2 s, on the word of copies that are not synced. A partition without transactions gets a mark every 10 s, and only marks keep a short log closed.

## Fix

None was built, for lack of time. Holding back the stored offsets is not enough, since the coordinators' own logs may keep later ones. Either offsets wait for marks that cover their causes,
which makes them up to 10 s older, or a standby whose replicas all rebooted goes back to the offsets of the last whole sweep.

## Test

The case `results_lost_with_power` is expected to fail.

## Cost

None.
