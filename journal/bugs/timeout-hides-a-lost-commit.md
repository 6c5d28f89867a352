# After a power failure a replay wrote half of a transaction that the coordinator had timed out

IDs: blog3-1
State: fixed
Found by: a model testing logs and replay

## How it showed

A power failure took a committed transaction's credit and its coordinator's commit entry. The old writer ran past the transaction's timeout before its rejoin. `lost` was incomplete, but the replay wrote the debit alone and exited 0.

## Cause

A lost commit entry is known only by the coordinator's epoch being too low, and the timeout raises that epoch.

## Fix

After a lost end, a transaction counts as whole only if its producer's list has a later commit in each of its partitions.

## Test

`LostTransactionsTest.aTimeoutDoesNotHideThatTheCoordinatorLostACommit`.

## Cost

A whole transaction is left out too, if its commit entry was lost.
