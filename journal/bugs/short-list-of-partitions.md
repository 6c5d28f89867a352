# A list of partitions that was too short cleared a torn transaction

IDs: none
State: fixed
Found by: a model reading the code of `lost` and replay

## How it showed

Seen only in the code. After a deletion or a power failure, a replay trusts a producer's list of partitions. That comes from the last 200,000 records of a compacted log, and has at most 1,000 entries, so it could lack the partition that lost a part.
A marker that the same producer wrote in a later loss also passed as proof that this loss's log was whole.

## Cause

The note did not say how far back it reached, and markers were kept by producer alone.

## Fix

The note has the first epoch that it covers. For version 1 it counts each partition's commits, which must be more than were lost there. A transaction that it does not cover is left out, with that reason, if any records are gone. Markers count only in their own loss.

## Test

`LastCommitsTest`, `LostTransactionsTest`.

## Cost

A replay may leave out a whole transaction that it cannot prove whole. `quarantine export` has it.
