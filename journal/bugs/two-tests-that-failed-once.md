# LinkDriverIT and CausesIT failed on overloaded machines

IDs: K72
State: open
Found by: a model testing the refused 0.4.0, and one testing the fixes of the flips

## How it showed

`LinkDriverIT` failed twice and `CausesIT` once. Neither the message nor the case is at hand.

## Cause

Not found. `LinkDriverIT` then passed four runs of four, and `CausesIT` one of one, at load averages of 40 to 500 on 32 cores.

One suspect, by reading: `LinkDriverIT` expected the next write at exactly the next offset, but its producer has no idempotence, so an attempt that is stored and not acknowledged shifts that.
It now reads the log, and requires one of its own attempts at that offset and at each up to the acknowledged one. That this was the cause is not shown.

## Test

None can be built without the failure. `CausesIT` is unchanged.
