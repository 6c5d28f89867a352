# After a lossless failover with a fault, the export calls committed records aborted

State: partly fixed
Found by: a model's [independent check](../independent-check-0.5.md) of 5acf2af5 and e1c66f7b

## How it showed

The drill's `suffix-quarantined`, 87 times, in `chaos-small` with seed 5204 and `--mode sync`. The driver of the new writer was killed at the cut of a lossless failover.
The old writer's `quarantine export` then printed records as `before_cut`, which says that the cut aborted them, although the new writer had committed them.
Someone who sends them again from the export pays twice. `lost` named none of them, and the replay wrote none.

## Cause

Not traced. By reading: `Verdicts.Verdict` has no set of aborted producers unless every coordinator has settled, and then only a marker on the old writer counts as finished.
The run did not have 5d00b298, which completes the report when a coordinator settles late.

## Fix

a4a74668 mended it for a failover without a fault. The rest is open. The new writer's log could decide, as it does for `lost`.

## Test

None for the open part.
