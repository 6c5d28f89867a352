# librdkafka died if it aborted soon after a commit

IDs: coord-7
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

Commit, send, abort 40 ms later, with no fault: 20 of 20 producers got a fatal `INVALID_TXN_STATE`.

## Cause

The adding is refused while the last transaction ends, which on a synchronous link takes over a round trip. librdkafka sends its abort all the same, and Kafka takes that for an abort of the commit.

## Fix

`EmptyAborts` lets the abort succeed if that producer and epoch have had an adding refused since they last asked to commit. Holding the adding was not built: it helps only until the hold ends.

**Cost:** up to 100,000 remembered producers a broker.

That proof is in memory, and a fenced writer can store none. So a coordinator that has seen neither request lets librdkafka's abort succeed too. By its source, it aborts after a commit of its own only if that got a final error,
which Twinlog never gives for a commit that may stand.

A refusal used to count for good, also one by a broker that was not the coordinator. So after a commit on another broker and a move back, any client's abort of that commit succeeded. A model found that by reading.
A refusal now counts only under the same leader epoch of the coordinator's log.

## Test

`cases/clients/abort_after_commit.py`, which fails on 0.5.0. It also requires that the abort of a real commit still fails. `cases/producers/through_two_lossless_flips.py` has the flip, and `EmptyAbortsTest` the move, which failed before.
