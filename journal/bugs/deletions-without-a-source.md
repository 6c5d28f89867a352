# `lost` missed what was deleted from a partition that never crossed

IDs: hist2-3
State: fixed
Found by: a model testing `lost` and replay

## How it showed

Behind a cut line the writer got a new topic and a new partition, and lost their first records to a deletion. `lost` said "complete" with 120 records unlisted, and a replay wrote 10 credits with 5 debits.

## Cause

Only logs that are aligned with the new writer's [were compared with their cuts](old-writers-logs.md). The others are saved from their log start, which hid the deletion from the replay too.

## Fix

`OldWriters.noteExpired` records the same event for partitions that never crossed, and for topics that the new writer has deleted. A replay leaves out the version 2 transactions of a producer
that wrote there, whichever of its markers are left, and looks for retries from the true cut.

## Test

`cases/replay/old_writers_logs.py` and `LostTransactionsTest`.

## Cost

One more event at such a rejoin.
