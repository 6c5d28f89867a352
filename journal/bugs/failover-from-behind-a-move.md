# A failover from behind a move left a second writer

State: fixed
Found by: a model reading its own design; another model staged it in the simulation

## How it showed

The standby returned to a backup from before a move, and an operator vouched for the dead writer. That came back behind a cut line, and both clusters wrote the moved topic. No release has moves.

## Cause

The failover sealed only the link in which the backup had the topic. The witness went on granting leases for the other, on an introduction from the standby's forgotten past.

## Fix

Where the witness shows a missed move, a failover needs `--all-links`. Once the witness hears of it, it grants the other cluster nothing in a link that has had a move, until this cluster has spoken of that link again. It never does so of one that it lacks.
[What is left](../breaking-moves.md#left-worst-first) needs a witness that has restarted or is silent.

## Test

`MovesSimulationTest#aFailoverFromBehindAMoveLeavesOneWriter`, with a backup that has the second link and one that lacks it. Without the fix all 8 runs have two writers, and so they do with a witness that forgets moves. It has not run on processes.

## Cost

By reading: after such a failover, the standby's other links get no lease from the witness for one heartbeat. Links that have had no move are untouched.
