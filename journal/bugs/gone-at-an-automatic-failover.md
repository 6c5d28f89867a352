# Acknowledged records of a compacted topic seemed gone at an automatic failover

IDs: none
State: no bug in Twinlog
Found by: a model checking a record of clients' requests under random faults

## How it showed

A checker found 84 acknowledged records of a compacted topic in neither the log nor the quarantine. A standby's broker had been killed three seconds before the writer.

## Cause

The checker took all that was acknowledged past a cut, before the time of the failover's event in `history`, for the old writer's. But that event has the time of the latest report, and other partitions open before a pending one.

The same faults gave 102 such records in one of three failovers, with a reader on each cluster. Both read all 102 at their acknowledged offsets, under the new writer's leader epoch. Compaction took them later.
The first was acknowledged seven seconds after the old writer was killed.

## Fix

None needed.

## Test

None.

## Cost

None.
