# A transaction stays open on the standby after the writer elects a half-copied replica

IDs: logs3-8
State: open
Found by: a model running the log simulation on fresh seeds (4079516)

## How it showed

Only in the simulation, once in about 55,000 seeds. After a switchover an old transaction was open for good, so read-committed readers would stop at it.

## Cause

Read from the shrunk schedule. The writer elected uncleanly a replica that was being copied from a compacted log, as in [K20](torn-by-an-election.md). It had a gap where an aborted transaction's
records had been, and ended before the marker. The standby still had the records, and dropped the marker with its suffix. Nobody on the writer knows that transaction, so none ends it.

## Fix

None has been tried. The standby could copy a log again when it truncates for a source whose gaps rely on records beyond its end. `kafka-transactions.sh abort` on the new writer should end the transaction.

## Test

`LogSimulationTest` expects the seed to fail.

## Cost

None.

## Since 0.5.0

[The standby is the last replica](../last-replica.md) does not end it: the replica was out of sync, so only an election that someone enabled or ordered can choose it, and the standby follows those.
The seed still fails.
