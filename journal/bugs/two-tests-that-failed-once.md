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

## A further attempt

For 0.5.0 K98, each class ran once under `by-hand/jitter` on dc5c19ce, with the machine's CPU 90% busy. Both passed.
Reading found no race in the product, but three places that rest on time. `LinkDriverIT` requires a switchover's `fence` to last a whole lease, which needs the stopped broker to count still. It also expects no refusal but "already the writer" of three commands at once.
`CausesIT` requires two drivers to agree on `loss_ms` within 1.5 s. None is shown to be the cause, so none was changed.
