# Java 2.8 died of the answer to a transaction's offsets

IDs: none
State: fixed
Found by: a model testing clients and connectors, as a lead, and one that staged it

## How it showed

Streams 2.8.2 died once at a lossless failover, of `CONCURRENT_TRANSACTIONS` in the answer to its offsets.

## Cause

Kafka gives that error while the transaction is being aborted. A failover aborts every open one, and on a synchronous link that takes a round trip.

## Fix

A cluster with a link answers `COORDINATOR_LOAD_IN_PROGRESS` instead, after which every client tries again.

## Test

`cases/clients/abort_after_commit.py`, which got the error before the fix. Its request is made by hand. Java 2.8 itself was not run.

## Cost

None.
