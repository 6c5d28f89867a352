# librdkafka died if it aborted soon after a commit

IDs: coord-7
State: fixed, unless the coordinator moves in between
Found by: a model testing transactions, producers and groups

## How it showed

Commit, send, abort 40 ms later, with no fault: 20 of 20 producers got a fatal `INVALID_TXN_STATE`.

## Cause

The adding is refused while the last transaction ends, which on a synchronous link takes over a round trip. librdkafka sends its abort all the same, and Kafka takes that for an abort of the commit.

## Fix

`EmptyAborts` lets the abort succeed if that producer and epoch have had an adding refused since they last asked to commit. Holding the adding was not built: it helps only until the hold ends.

**Cost:** up to 100,000 remembered producers a broker. **Left:** the proof is in memory, so an abort that reaches another coordinator than the adding did, as at a flip, still ends the producer.

## Test

`cases/clients/abort_after_commit.py`, which fails on 0.5.0. It also requires that the abort of a real commit still fails.
