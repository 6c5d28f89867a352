# A Java producer repeats a batch until it expires, after a lossy failover

IDs: 0.5.0 K83
State: fixed
Found by: a model's independent check of ef67d2a8, once

## How it showed

Three idempotent Java producers stood still in a partition for 120 s, and 681 sends expired. Nothing was doubled.

## Cause

The old writer stored batch n but answered with an error, and then acknowledged n + 1. The failover lost both, and some before. The new writer called the retry of n out of order.
Java then takes a new epoch only for the batch that follows its last acknowledged one, and repeats any other.

## Fix

Where a cut explains the gap, a Java batch that comes again unchanged, on the same connection, crosses it (`SequenceGaps`). Java retries none but its first open batch, so nothing is overtaken. The batch lies beyond all that the log has of its producer, so it is no duplicate.

The first mend counted a repeat on any connection. A second reader saw that a late copy on an abandoned one would then be stored beside the batch as Java had numbered it anew.

A second such batch behind an acknowledged one still stalled, since a producer crossed only once. It may now cross again under the same leader for ten minutes. Crossing every gap would also hide those that no cut explains.

## Test

`cases/producers/overtaking_batches.py` sends those requests by hand. No test makes a real producer do so.
