# A purge deleted ranges that no list had shown

IDs: a lead of the fix for 0.5.0 K2
State: fixed
Found by: a model reading that fix

## How it showed

After a lossy failover `quarantine list` on the new writer showed nothing, and `quarantine purge --generation` deleted one range. It held parts of aborted transactions, which may be the last copy.

## Cause

Only `export --partial` shows those parts, and a purge always took them.

## Fix

A purge takes them only with `--partial`, and otherwise says how many it keeps.

## Test

`replay/from_the_survivor.py`, which had required the plain purge to take the part.

## Cost

They use space until someone gives the flag.
