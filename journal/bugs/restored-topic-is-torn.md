# `restore-topic` can show half of a transaction

IDs: ops-1, brk-1
State: open
Found by: a model testing the operator's tools

## How it showed

A topic was deleted while transactions wrote several of its partitions. In the restored copy 30 of 60 transactions had a debit and no credit, on a slow line; with no fault it took 3 deletions of 5.

## Cause

A deleted topic's copy is kept as far as each partition had arrived, and what is open is aborted partition by partition. Nothing cuts it at the recovery point.

## Fix

One was built and undone. It noted the recovery point's marks with the kept copy, and at the restore wrote each commit marker beyond them again as an abort. The case passed.
But a model testing that fix (brk-1) had another topic of the transactions lag at the deletion. The point then went on without the deleted topic, and 29 of 60 confirmed debits came back
aborted while their credits stood. It had overwritten the markers in the only copy, which is worse than showing all that arrived.

Left to try: note the first commit that a partition of the deleted topic itself lacks, when the point forgets those partitions, and list what is aborted.
A cut with a quarantine was rejected, since it would also drop plain records.

## Test

`cases/links/restored_topic_torn.py`, expected to fail.

## Cost

None.
