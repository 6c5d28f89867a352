# A transaction stays open on the standby after the writer elects a half-copied replica

IDs: logs3-8, 0.5.0 K85
State: fixed
Found by: a model running the log simulation on fresh seeds (4079516)

## How it showed

Only in the simulation, once in about 55,000 seeds. After a switchover an old transaction was open for good, so read-committed readers would stop at it.

## Cause

Read from the shrunk schedule. The writer elected uncleanly a replica that was being copied from a compacted log, as in [K20](torn-by-an-election.md). It had a gap where an aborted transaction's
records had been, and ended before the marker. The standby still had the records, and dropped the marker with its suffix. Nobody on the writer knows that transaction, so none ends it.

## Fix

The writer now says how far its gaps may rely on later records. A standby that truncates below that, with a transaction open there, copies the log again.
[The standby being the last replica](../last-replica.md) had not ended it, since the standby follows an election that someone enabled or ordered.

## Test

`LogSimulationTest` has the seed, which fails with the fix taken out. It was not staged on real processes.

## Cost

The copy is then as torn as the writer's log, and cannot be opened until it is whole.
