# An accepted restore is undone when the standby returns

IDs: brk-3
State: open
Found by: a model testing the fixes for restored writers

## How it showed

The standby lost the witness for 4 s and went down, and the writer was restored. `link accept-restore` let it write. When the standby returned, the partition took no writes again, and `check` asked for the same choice.

## Cause

[The fix that lets the witness name the standby's stamp](restored-writer-writes-at-once.md) opened this path. The acceptance stores the stamp that the witness last heard, and the standby's own is higher.

## Fix

None was tried yet. The fix stays, since without it the restored writer wrote beside the good copy. A standby that sees an acceptance which it has not followed could take it as the operator's choice.

## Test

`cases/links/accepted_while_away.py`, expected to fail. It also requires that a second acceptance ends the outage.

## Cost

None.
