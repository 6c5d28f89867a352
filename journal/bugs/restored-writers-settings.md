# The standby took a restored writer's old settings

IDs: regions-2
State: fixed
Found by: a model testing restores and link changes

## How it showed

The standby went back to the backup's retention or compaction while it held its copy. Once chosen, that copy lost up to all of its records.

## Cause

Only the setting aside of deleted topics looked at the writer's stamp.

## Fix

`LinkSync` applies no offer whose stamp is below the standby's, and a reconciliation is refused meanwhile.

## Test

`cases/links/restored_settings.py`.

## Cost

Topics that a restored writer creates or changes cross only after the operator has chosen.
