# After a late rejoin no version 2 transaction could be replayed

IDs: hist2-5
State: fixed; open for the names
Found by: a model testing `lost` and replay

## How it showed

The old writer ran for longer than `transactional.id.expiration.ms` before its rejoin. The replay left out all lost transactions, since "its coordinator had lost the list of its partitions".

## Cause

Kafka expires transactional IDs without a lease, before the rejoin notes them.

## Fix

The list only tells what a power failure or a deletion took. If the rejoin noted neither, the replay does without it.
`lost` still shows such a producer by its number, and `--transactional-id` does not know it; `--producer-id` does.

## Test

`system-tests/by-hand/late_rejoin.py`. The suite does not run it, since it needs a sandbox of its own.

## Cost

None.
