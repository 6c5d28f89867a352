# A switchover left an unlinked pipeline's transaction half committed

IDs: 0.5.0 coord-9
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

librdkafka sent its offsets before the switchover and its result after it. In three runs of 160, 7, 2 and 1 acknowledged commits had a result and no offsets.

## Cause

The rejoin aborted the offsets as the link's. The producer then added its unlinked partition, which took the link's mark away, and the rest committed.

## Fix

[One stored owner](../one-owner.md). A transaction also cannot leave a link on a cluster that does not write it, so one that a rejoin has begun to end stays its own.
Storing the abort first would have stopped the tear, but every such pipeline would still have had to abort.

## Test

`cases/producers/unlinked_through_a_switchover.py` holds the offsets open until the rejoin has ended.

## Cost

None.
