# A few transactional librdkafka producers stand still after an isolated writer's failover

IDs: apps-6
State: fixed in part; about 1 in 100 still stands, for a cause that was not found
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

`cases/clients/withdrawn_offsets.py` requires the error. `by-hand/librdkafka_leaves_an_isolated_writer.py` is the race itself; with the fix, all 100 went on in each of three runs. It is now the expected failure for what is left.

## Cost

One more look-up for each such retry.

## Left

Three passes were too few. On 7c1f059c and an overloaded machine, 1 of 100 stood in `send_offsets_to_transaction` in 3 of 5 runs. How long it lasts beyond 40 s was not measured.

| Tried, to trace it | Seen |
|---|---|
| The client's debug log | None stood, in seven runs |
| Its statistics instead | 0, 2 and 5 of 100 stood, but in `abort_transaction`, which the statistics may have caused. Each had reached the new writer, was still connected to its old transaction coordinator, and still had a handle for its group's old one |
| On stock Kafka, an abort after the group's coordinator froze | Not this stall, in one run of four producers |

By its source, the client also waits for some connection to open or close after a look-up that fails with its broker or runs out of retries. `StalledOffsets` wakes only a producer whose offsets the new writer has added.
Still to try: have the new writer hang up once on each librdkafka producer that looks a group up just after a failover.
