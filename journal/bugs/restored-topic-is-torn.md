# `restore-topic` can show half of a transaction

IDs: ops-1
State: open
Found by: a model testing the operator's tools

## How it showed

A topic was deleted while transactions wrote several of its partitions. In the restored copy 30 of 60 transactions had a debit and no credit, on a slow line; with no fault it took 3 deletions of 5.

## Cause

A deleted topic's copy is kept as far as each partition had arrived, and what is open is aborted partition by partition. Nothing cuts it at the recovery point.

## Fix

None yet, and none was built. Cutting before the copy is set aside would make a leaderless partition hold that up, which blocks switchovers. The cut should be noted with the kept copy, and made at the restore, with the rest in quarantine.

## Test

`cases/links/restored_topic_torn.py`, expected to fail.

## Cost

None.
