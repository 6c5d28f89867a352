# A restored writer's retention deleted records on the standby

IDs: regions-2
State: fixed
Found by: a model testing restores by reading the code

## How it showed

A partition that was the same on both clusters went on being mirrored after a restore. The backup's retention, or a client's deletion, moved the standby's log start too. If the operator
then chose the standby's copy, those records were on neither cluster.

## Cause

Only truncations looked at the writer's stamp.

## Fix

An alignment that finds the writer restored holds the copy's start until the standby's stamp rises again, which it does only after an acceptance.

## Test

`cases/links/restored_settings.py` and a scene of the log simulation. `cases/logs/accepted_restore.py` shows that the deletion crosses afterwards.

## Cost

The standby frees no disk space until a copy is chosen.
