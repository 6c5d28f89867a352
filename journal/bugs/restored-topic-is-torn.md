# `restore-topic` can show half of a transaction

IDs: ops-1
State: fixed
Found by: a model testing the operator's tools

## How it showed

A topic was deleted while transactions wrote several of its partitions. In the restored copy 30 of 60 transactions had a debit and no credit, on a slow line; with no fault it took 3 deletions of 5.

## Cause

A deleted topic's copy is kept as far as each partition had arrived, and what is open is aborted partition by partition. Nothing cuts it at the recovery point.

## Fix

The recovery point's marks are noted when the copy is set aside. At the restore each commit marker beyond them becomes an abort: `UncoveredCommits` writes the tail again in the
local epoch, with every record at its offset. A cut with a quarantine was rejected, since it would also drop plain records, and a replay would bring the halves back.

A copy for which there was no mark, as one that 0.3.0 set aside, is restored as before.

## Test

`cases/links/restored_topic_torn.py`, which was an expected failure before.

## Cost

Transactions that had arrived whole but were not yet covered, usually those of the last few hundred ms, are aborted too. `read_uncommitted` still shows them. A broker that
crashes while it writes the tail again can lose that tail, if it has no follower.
