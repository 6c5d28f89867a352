# After a second restore from one backup, the standby dropped records unsaved

IDs: op5-7
State: fixed
Found by: a model testing the operator's tools

## How it showed

The writer was restored twice from one backup, took one record each time, and the operator accepted both restores. Only the first record reached the standby's quarantine.

## Cause

A range's ID came from its offsets and its last epoch. A restored writer issues both again, so the second range passed for saved.

## Fix

The ID also takes in the checksum of the range's last batch (`RangeEnd.fingerprint`).

## Test

`RangeEndTest`, and `by-hand/restored_again.py`.

## Cost

A range that release 0.3.0 saved and 0.3.1 saves again has two IDs, so the export prints it twice.
