# A version 1 producer aborted for ever after the writer's unclean election

IDs: K43, K70 (its producers)
State: fixed
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

In 2 of 10 drills, 180 to 600 aborts in a row. Staged with Java 3.9.1 and a log that loses its tail; stock Kafka does the same.

## Cause

The Java client takes a new epoch only if "out of order" arrives before its commit begins. Otherwise it begins each transaction with the number that was refused.

## Fix

The leader remembers the lowest batch beyond the gap that a transaction began with. If it returns after a marker, it crosses: the transaction that the gap may have damaged has ended.

An idempotent librdkafka producer still dies at such a gap, as on stock Kafka (`STOCK=1`). That is how the library reports lost acknowledged records. To let it across would
need a gap to be believed after any election, which [lost records](overtaking-batches.md) after clean ones.

## Test

`cases/producers/lost_batches.py`.

## Cost

None.
