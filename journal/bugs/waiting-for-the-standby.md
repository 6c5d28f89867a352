# Commits wait behind a stalled partition, and producers for an absent standby

IDs: K23, K44
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

A failover aborts every commit that depends on a stalled partition. After the writer's unclean election, producers that lost batches retry until the standby has followed. Neither was run again.

## Cause

Each is the cost of a promise. A cut keeps a prefix, so a commit behind a stuck one cannot be kept without tearing it. And a producer that is told to number
its batch anew while the standby has the first copy gets a duplicate at a failover.

## Fix

None was tried. Completing stuck commits on the standby would narrow the first; see [stuck-commits.md](../stuck-commits.md).

## Test

No expected failure: `WholeTransactionsIT` and `TornRetryIT` require these waits.

## Cost

None.
