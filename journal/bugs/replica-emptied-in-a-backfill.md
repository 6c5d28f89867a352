# A replica emptied itself for a marker that could not be missing

IDs: logs3-4
State: fixed
Found by: a model reading the fix of seed 314053

## How it showed

In the log simulation. A replica restarted in a transaction whose records were stamped hours back, as in a backfill, and met a gap in its leader's compacted log. It started from nothing.
An unclean election just then would have lost the whole log, where Kafka loses its tail.

## Cause

`CompactedFollowers.mayMissMarker` took the transaction's own timestamp for its age.

## Fix

The missing marker would be younger than all that the replica holds. So one with any batch from the last half of `delete.retention.ms` keeps its log. Every marker has the broker's time.

A replica that is staler than that is still emptied, since it might show aborted records otherwise. If it is then elected uncleanly, the standby quarantines all that it lacks.

## Test

The scene `RESTART_IN_A_BACKFILL` of `LogSimulationTest`, which fails without the fix.

## Cost

In 0.5.0 a producer whose clock was ahead could hide a missing marker (0.5.0 K196). Now only markers tell the time, so a replica with no recent marker is emptied even if its records are new. The scene `CHANGE_LEADER_UNDER_A_FAST_CLOCK` fails if producers' times count.
