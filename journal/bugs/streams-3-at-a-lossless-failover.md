# Exactly-once Streams 3 shut down at a lossless failover

IDs: apps-1
State: fixed
Found by: a model testing clients and connectors

## How it showed

1 to 4 of 6 applications went to ERROR, with `TransactionAbortableException`.

## Cause

The interrupted transaction's entry was closed only at the client's own next request to its coordinator. If a write came first, Kafka's verification asked for an abort, which ends Streams 3. It goes on only when it is fenced.

## Fix

A leader's verification closes the entry too (`ReturningProducers.mayBeRetired`). It costs nothing.

## Test

`cases/clients/stream_thread_is_fenced.py`, which fails on 0.5.0. Its requests are made by hand. The finder's script, with six real applications on 3.9.1, passed its one run.
