# A replay committed half of a transaction whose other half had expired

IDs: hist2-2
State: fixed
Found by: a model testing `lost` and replay

## How it showed

A librdkafka producer wrote debits and credits behind a cut line, and the debits expired. The replay exited 0 with 10 credits and no debit.

## Cause

A producer was known to have lost records only if one of its markers was left in that partition. Version 2 is covered by its coordinator's list of partitions, and version 1 has none.
An [earlier fix](old-writers-logs.md) had told deletions from power failures, and let only the latter stop version 1.

## Fix

The rejoin lists the partitions of version 1 commits too. A producer's transactions are left out if one of them lost records, or if any partition did and its list is empty or full.
A topic that is only compacted does not count, since a later value stands in for what it lost.

The first attempt left out every producer. One topic with a short retention would then have stopped all replays of librdkafka's transactions.

A list that [does not reach back far enough](short-list-of-partitions.md) counts as empty.

## Test

`cases/replay/old_writers_logs.py`. `WriterLogsTest` has the exception for compacted topics, since a writer waits an hour before it compacts what has not crossed.

## Cost

A rejoin's notes are longer. All of such a producer's version 1 transactions are left out, also whole ones. `quarantine export` has them.
