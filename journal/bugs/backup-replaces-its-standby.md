# `link replace-standby` let a known backup write

State: fixed
IDs: 0.5.0 K142
Found by: a model reading the project's records

## How it showed

A restored writer was closed by the witness's stamp. The new standby's stamp of 0 opened it, although nobody had given up the old standby's records.

## Fix

The command is refused until `link accept-restore`. A backup that no grantor knows of still passes.

## Test

`LostStampsTest`, which used to require the bug. `by-hand/backup_replaces_its_standby.py` has it on processes, and fails on 0.5.0. One run each.
