# Each new driver began a cut-over's timeout again

IDs: 0.5.0 suspects-6
State: fixed
Found by: a model staging suspects from a reading of the code

## How it showed

With `--timeout 30s` and one restart, the source refused writes for 73 s.

## Cause

The time ran from when a driver took the order up.

## Fix

Behind the fence it is the longer of that and the time since the stored `fencedAtMs`.

## Test

`cases/migration/given_up_leaves_no_fence.py`, and `CutoverTest`, which fails without the wall clock.

## Cost

A new driver whose clock is ahead gives up, and aborts transactions, that much sooner.
