# Rare schedules of the log simulation

IDs: K69
State: fixed
Found by: a model testing logs in the log simulation

## How it showed

[Six seeds](../log-simulation.md#still-open) of the refused 0.4.0 failed. The mix of steps has changed since, so those seeds now give other schedules. The new mix found seed 1938.

## Cause and fix

| Seed | Now |
|---|---|
| 302875 | A cleaning's reach counts commit markers too. `LostAbortTest` stages it |
| 337620 | The cut's epoch bounds what an old writer shares. `SourceLogTest` has the case |
| 313655 | An empty leader that goes back leaves a note, and an absent replica has that of seed 1938 too. It has no test of its own |
| 359513 | The recovery point keeps a half-copied replica closed, but only once its mark has moved. Seeds 1001600 and 1004993 showed that when `opened-whole` was no longer waived. A refill now lasts until then if a replica is absent |
| 449868 | A restored writer took equal epochs for equal records, and let producers go on. Its doubt now lasts until the standby has stored the acceptance |
| 314053 | A follower that [may have missed a marker](torn-by-an-election.md) starts from nothing |
| 1938 | A standby's leader died with a tail that its followers lacked, and the writer lost those records. That replica's unclean election at a failover brought them back |

For seed 1938 the writer's doubt now ends only once each absent replica of the standby has a note of the writer's history. The note counts only in an unclean election, so ordinary
restarts never apply one. A later note replaces it, so a broker that stays down has one for each partition.

## Test

`LogSimulationTest` takes the fixes for 1938, 359513 and 449868 out, and fails without them.

## Cost

While a standby replica is out of sync, each of the writer's elections costs a commit in the standby's metadata log. On a restored writer, producers that lost batches wait until a copy is chosen.
