# The loss leaves out writes with acks=1

IDs: flips-2
State: fixed
Found by: a model testing automatic failover

## How it showed

With the writer's followers dead, an automatic failover lost 46 s of acknowledged writes under `--max-loss 10s`.

## Cause

The writer reported its high watermark as the end of what was acknowledged.

## Fix

A leader notes the last batch that it acknowledged with `acks=1`, and reports that if it lies higher (`EarlyAcks`). The log's end would have let one unacknowledged tail freeze every group's offsets.
From the refused 0.4.0: the loss is unknown while a copy has less than it had.

## Test

The case `acks_one_tail` fails on 0.3.0, where `loss_ms` was 222 after 12 s. `CausesTest` has the copy that shrinks.

## Cost

Such a write holds up offsets and deletions until it is replicated, and shows as `partition-stalled`.
