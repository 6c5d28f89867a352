# A new batch was acknowledged as the repeat of an aborted one

IDs: a lead on `LateRetries.confirm`
State: fixed
Found by: a model testing applications, by reading

## How it showed

With single requests: a version 1 producer wrote a batch, aborted, and gave its numbers to a batch of the next transaction. That was acknowledged and committed, and was in no log.
A client does so if it counts a stored batch as failed.

## Cause

Kafka knows a repeat by its numbers alone. Twinlog overruled that only for batches from before a flip.

The way there that the lead named does not exist. A new writer takes no write of a transaction that the failover aborts, since its coordinator refuses the verification.

## Fix

On a linked topic, no batch of an ended transaction has a repeat. The new one is told that it is out of order.

## Test

`cases/producers/through_two_lossless_flips.py`, checks 1 and 3.

## Cost

Such a client must start again, where it would have lost the batch in silence.
