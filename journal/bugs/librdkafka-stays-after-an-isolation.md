# A few transactional librdkafka producers stand still after an isolated writer's failover

IDs: apps-6
State: fixed
Found by: a model testing clients and connectors

## How it showed

3 and 4 of 100 producers that commit offsets had committed nothing 40 s after the failover. One went on after 69 s.

## Cause

The logs of two such producers showed them waiting for their group's old coordinator, which had left the list of brokers. The client looks for another only when some connection opens or closes.
By its source it forgets that coordinator at every error but "loading", and that is the error with which the isolated writer withdrew its answer to their offsets.

## Fix

On a following listener, librdkafka is told `COORDINATOR_NOT_AVAILABLE` instead, for a transaction's offsets only.

The first hope was that [hanging up on requests for topics](old-writer-teaches-its-topics.md) would cure it. In three runs with that change, 0, 1 and 1 of 100 still stood in `send_offsets_to_transaction`, and 2 in a fourth.

## Test

`cases/clients/withdrawn_offsets.py` requires the error. `by-hand/librdkafka_leaves_an_isolated_writer.py` is the race itself; with the fix, all 100 went on in each of three runs.

## Cost

One more look-up for each such retry.
