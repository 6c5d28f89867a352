# `link delete` after a failover killed producers that had not returned yet

IDs: connectors-9, more-5
State: fixed
Found by: a model testing producers, transactions and Streams

## How it showed

An idempotent librdkafka producer died of "out of order" in a partition that it had not written since the failover. An idle
transactional one was fenced.

## Cause

Every rule for returning producers asked for the topic's link, or for a promoted link, and both go with `link delete`.

## Fix

Gaps and late retries are judged by the band of the partition's leader epoch, which stays; so they also outlast `link alter`.
The controller notes `promoted` for the cluster when it deletes a link that has cuts, and the rules for transactions read that.
A link that 0.3.0 deleted left no such note.

## Test

`cases/producers/after_link_delete.py`, and the end of `overtaking_batches.py`.

## Cost

One stored note. On such a cluster a fenced producer's send stays abortable, and only its abort fails as fenced.
