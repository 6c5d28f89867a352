# A librdkafka pipeline hung for good after a failover

IDs: history-4
State: fixed
Found by: a model testing random load and faults

## How it showed

After a plain failover, `send_offsets_to_transaction` never returned, whatever its timeout.

## Cause

The producer caches its group's coordinator. The new writer's Metadata drops that broker, so its state never changes again.
librdkafka looks for another coordinator only when some connection opens or closes, at least a second into the wait, and has no timer.

## Fix

`StalledOffsets`: on a promoted cluster, the transaction's coordinator closes the connection if a librdkafka producer's
AddOffsetsToTxn is not followed by an EndTxn within 2.5 s. It stops once that producer has committed offsets of that group in these
generations, so a pipeline with slow transactions is disconnected once. To fail the request would only move the wait to the next transaction.

A client that is itself stopped for over 1.5 s between reading the answer and the close could miss the wake-up.

## Test

`cases/producers/pipeline_after_failover.py`. With one pipeline it failed in 2 of 3 runs on 0.3.0, so it has four.

## Cost

Such a pipeline's first transaction after a failover takes 2.5 s longer, and the client logs a disconnection.
