# After a late rejoin no version 2 transaction could be replayed

IDs: hist2-5, 0.5.0 K39
State: fixed
Found by: a model testing `lost` and replay

## How it showed

The old writer ran for longer than `transactional.id.expiration.ms` before its rejoin. The replay left out all lost transactions, since "its coordinator had lost the list of its partitions".

## Cause

Kafka expires transactional IDs without a lease, before the rejoin notes them.

## Fix

The list only tells what a power failure or a deletion took. If the rejoin noted neither, the replay does without it.

A writer without a lease, and an old one until it has rejoined, now expires no ID at all. The rejoin reads those that had expired earlier from the coordinator's log, with their names and last outcomes. Once compaction has taken those too, nothing on that cluster has the name. `lost` then shows the number and is
incomplete if the producer has records without a marker, and a replay by name says that it may have left this one out.

## Test

`cases/replay/forgotten_producers.py`.

## Cost

Until the rejoin, unlinked IDs do not expire either. A coordinator's note has up to 1,000 more producers.
