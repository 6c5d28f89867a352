# A standby kept settings that a restored writer had forgotten

IDs: none; from the changelog of the refused 0.4.0
State: fixed
Found by: a model testing the refused 0.4.0 in the simulation

## How it showed

A writer was restored from before a pause, and then changed its throttle. The standby stayed paused.

## Cause

Both changes had the same revision, and the standby copied only a higher one.

## Fix

It also copies settings of the same revision that differ. The fix and its test are carried over.

## Test

`LastResortTest`.

## Cost

None.
