# An accepted restore is undone when the standby returns

IDs: brk-3
State: fixed
Found by: a model testing the fixes for restored writers

## How it showed

The standby lost the witness for 4 s and went down, and the writer was restored. `link accept-restore` let it write. When the standby returned, the partition took no writes again, and `check` asked for the same choice.

## Cause

[The fix that lets the witness name the standby's stamp](restored-writer-writes-at-once.md) opened this path. The acceptance stores the stamp that the witness last heard, and the standby's own is higher.

## Fix

An acceptance moves the writer's stamp on to the wall clock's milliseconds, which no standby's stamp has reached, however stale its last word was. The standby then follows as after any acceptance.
A clock that is far behind only brings the second question back: the stamp is never below the one that was named.

By reading, the same gap hid a backup from a rejoin: after an acceptance the old writer's stamp was no longer the lower one, although the standby had taken over without following it.
`Stamps.haveParted` now counts that acceptance. This path has only a unit test.

## Test

`cases/links/accepted_while_away.py`, which was an expected failure, and `StampsTest`. In the protocol's simulation, `ACCEPTS_AT_THE_NAMED_STAMP` breaks `ONE_CHOICE_A_RESTORE`.

## Cost

None.
