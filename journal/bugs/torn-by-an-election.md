# A replica lacks or keeps a key, and no log shows it

IDs: K20, K25
State: open
Found by: a model testing compaction in the log simulation and the drill

## How it showed

K20: an unclean election chooses a replica that has a key's gap, and not the later value that caused it. K25: a replica that Kafka's cleaner damaged before 0.3.0 still has a deleted key.

## Cause

Both are states of one of Kafka's own logs. In K20 the writer has lost the later value, and the earlier one was compacted away. In K25 the tombstone has expired everywhere.

## Fix

None was built, for these reasons. The writer cannot put a record back at an old offset, and a new record would be a write that no application made. What the standby had of the later value is in its
quarantine, and a replay appends it. For K25 only a comparison of all replicas' records can find the value. Removing a replica and adding it again mends it.

## Test

`LogSimulationTest` expects a scene of K20 to fail, and runs it on Kafka's classes with no hook too. K25 needs a log that an earlier release has cleaned.

Seed 314053 of the refused 0.4.0 is fixed. A follower that was being copied got a transaction's batch, and its next leader had compacted the marker away. The producer's next commit then made
aborted records visible there. Such a follower now starts from nothing (`CompactedFollowers.mayMissMarker`). `LogSimulationTest` has the scene, which fails without that.

## Cost

A replica that is out of sync is copied again if it meets a new leader's gap while it holds an open transaction older than `delete.retention.ms`.
