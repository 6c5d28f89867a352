# Commits wait behind a stalled partition, and producers for an absent standby

IDs: K23, K44
State: no bug
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

A failover aborts every commit that depends on a stalled partition. After the writer's unclean election, producers that lost batches retry until the standby has followed.

## Cause

The manual promises both waits, and each is the cost of a guarantee. A cut keeps a prefix, so a commit behind one whose records the standby lacks cannot be kept without tearing that one.
And a producer that is told to number its batch anew while the standby has the first copy gets a duplicate at a failover.

## Fix

None. Completing stuck commits at the failover [was tried](../stuck-commits.md), and gains only while a partition is short of replicas. A producer could be let across its gap
at its retry, but the refusal is [its only sign of the loss](../sequence-gaps.md#a-duplicate-after-an-election-that-the-standby-never-heard-of). `continue-alone` ends that wait.

## Test

`WholeTransactionsIT` and `TornRetryIT` require these waits.

## Cost

None.
