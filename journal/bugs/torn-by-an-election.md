# A replica lacks or keeps a key, and no log shows it

IDs: K20, K25
State: open
Found by: a model testing compaction in the log simulation and the drill

## How it showed

K20: an unclean election chooses a replica that has a key's gap, and not the later value that caused it. K25: a replica that Kafka's cleaner damaged before 0.3.0 still has a deleted key.

## Cause

Both are states of one of Kafka's own logs. In K20 the writer has lost the later value, and the earlier one was compacted away. In K25 the tombstone has expired everywhere.

## Fix

None can work.

K20. Take a writer with two replicas, a standby behind a cut line, and a log in which offset 9 has replaced offset 1 of the same key. One replica gets a new disk, and copies the log, in which offset 1 is gone
everywhere. However it copies, there is a moment when it has some keys and lacks others. The other replica's disk dies then. No node that the writer can reach has a value of that key.
So the writer opens without it or stays closed, and `unclean.leader.election.enable` is the operator's choice between just those. Holding compaction for absent replicas does not help, since this one came later.
What the standby had of the later value goes to its quarantine, and a replay appends it.

K25. With one replica, or once the damaged one has been copied to the others, a value whose tombstone has expired is byte for byte a value that was never deleted. With two that differ, one has the value and
one has a gap. That is also the state in which the value is live and the gap is K20's, or an earlier copy's of it. A rule that sees only the disks deletes a live value in the one history, or spreads a deleted
one in the other. Only the application knows. Removing the replica that is wrong and adding it again mends it.

## Test

`LogSimulationTest` expects a scene of K20 to fail, and runs it on Kafka's classes with no hook too. `AbortRangeAdviceTest` makes K25's damage on a log without hooks.

Seed 314053 of the refused 0.4.0 is fixed. A follower that was being copied got a transaction's batch, and its next leader had compacted the marker away. The producer's next commit then made
aborted records visible there. Such a follower now starts from nothing (`CompactedFollowers.mayMissMarker`). `LogSimulationTest` has the scene, which fails without that.

## Cost

A replica that is out of sync is copied again if it meets a new leader's gap while it holds an open transaction older than `delete.retention.ms`, and [nothing recent](replica-emptied-in-a-backfill.md).
