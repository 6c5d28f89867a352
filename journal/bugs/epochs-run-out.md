# A replay skipped or reordered the transactions of a producer that ran out of epochs

IDs: none
State: fixed
Found by: a model testing `lost` and replay

## How it showed

A version 2 producer takes a new producer ID every 32,767 transactions. If a failover lost that moment, `lost` showed the earlier transactions as another producer's, under a number.
By the code, `--transactional-id` left them out and exited 0, `--all` wrote the later ones first, and the commit that used up the epochs counted as open if it had no marker yet.

## Cause

The rejoin noted only each coordinator's present state. Kafka keeps the previous ID there for one transition.

## Fix

The rejoin also notes the former IDs in the coordinator's log, oldest first, and a replay follows that order. A producer without a name is reported by a replay by name.

## Test

`cases/replay/forgotten_producers.py`, `LastCommitsTest`.

## Cost

A coordinator's note has up to 1,000 more producers.
