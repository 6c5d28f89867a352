# A restored topic lacked its part of a commit that outlasted the deletion

IDs: 0.5.0 K9; keeps-2, in a form of the fix
State: fixed; `restore-topic` still refuses, and lists the offsets, in the cases under "Left"
Found by: the model that made [topics leave at a recovery point](../topics-enter-and-leave.md)

## How it showed

A transaction stayed open for over 5 s while one of its topics was deleted, and then committed. `restore-topic` needed `--accept-partial`, and then aborted it in that topic alone.

## Cause

The coordinator drops the markers of a deleted topic, so none reaches a kept copy.

## Fix

The decision to delete notes the transactions that are open in the topic, each by its ID and the time of its start (`Outlasting`). The standby gets that note with the word to set its copy aside.
Each cluster then looks for their commits in its own transactions' log and in its shadow, and the restore writes the missing markers.

| Option, by reasoning | Verdict |
|---|---|
| [A cut at the restore](restored-topic-is-torn.md) | Built earlier, and undone |
| Wait for the transaction, or refuse | One forgotten transaction holds a deletion for 15 minutes, where 20 s are promised |
| Abort it | Flink would lose what it had pre-committed to its other topics |
| Add the kept copy to the transaction, so that Kafka sends the marker | It does not reach the standby's copy, and a switchover moves the coordinator away |

The first form looked only for a completed commit with that start, and found none. Under a link that leaves something out, that record holds the transaction's owner in its place. It is now known by the decision before it.

## Cost

One call for each coordinator, if a deleted topic does not come to rest. Until such a transaction has committed or timed out, the driver has its coordinator's recent records read every 2 s.

## Test

`links/commit_outlasts_a_deletion.py` restores both clusters' copies after a commit, a commit that follows a switchover, and an abort. `DeletionSimulationTest` has a weakened form without the note.

## Left

No outcome is guessed. A transaction is still listed as partial:

- in the standby's copy, if the link was not waiting for the standby at the deletion. The writer's copy has the commit;
- in either copy after a lossy failover, which may have aborted it. The first form forgot the old writer's, as a model testing the fix found;
- if its coordinator or its partition had no leader at the decision;
- if it aborted.
