# The log simulation's waivers were too wide

IDs: K57
State: fixed
Found by: a model testing release 0.3.0 by reading its tests

## How it showed

One torn election waived all of compaction's invariants for the rest of a run, and the suite took only two fixes out.

## Cause

Waivers were added as seeds failed.

## Fix

They were narrowed, and [an independent reading](../changed-tests-0.3.1.md) then found five more places that were too wide, which were narrowed too. What then failed is in [rare-schedules.md](rare-schedules.md) and [after-compaction.md](after-compaction.md).

## Test

`LogSimulationTest`, which takes fixes out and must fail without each.

## Cost

None.
