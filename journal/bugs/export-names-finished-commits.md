# After a lossless failover with a fault, the export calls committed records aborted

State: fixed
Found by: a model's [independent check](../independent-check-0.5.md) of 5acf2af5 and e1c66f7b

## How it showed

The drill's `suffix-quarantined`, 87 times, in `chaos-small` with seed 5204 and `--mode sync`. The driver of the new writer was killed at the cut of a lossless failover.
The old writer's `quarantine export` then printed records as `before_cut`, which says that the cut aborted them, although the new writer had committed them.
Someone who sends them again from the export pays twice. `lost` named none of them, and the replay wrote none.

## Cause

The old writer asks the new one which producers' transactions it aborted (`Verdicts`). The answer had that set only if every coordinator had settled by the opening, and never learned of the late ones.
Without it, the old writer saved every transaction that had no marker in its own log.

## Fix

The answer now adds the late coordinators' notes. Until all have settled, a log that ends in a transaction is not saved, and so does not rejoin; the others do. Arming waits for those coordinators anyway.

The other option was to let the new writer's log decide, as it does for `lost`. It would wait for the same coordinator's marker, and `export` would need the peer. Not built.

The history's `truncation` events and a rejoin's dry run had the same error for commits whose marker was in the suffix. `Quarantine.undoneCommits` is now the one place that asks the verdict.

## Test

`cases/replay/export_after_a_late_coordinator.py`.
