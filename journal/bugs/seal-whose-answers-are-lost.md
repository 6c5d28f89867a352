# A seal whose answers are lost leaves nobody writing

State: fixed, unless the standby loses the writer too
IDs: 0.5.0 K165
Found by: a model reading the project's records

## How it showed

A lossless failover deposes a live writer, and the standby loses its line to the witness just as that seals. Nobody writes until the witness answers and the command is repeated, or an operator vouches.

## Cause

The standby [lets go of its hold](seal-on-a-stale-look.md#cost) without an answer, and the writer hears of the seal.

## Fix

The second try also goes through the other cluster, which reaches the witness if it was deposed by it. The promotion then needs no further answer, and waits out a whole lease instead.
The new writer grants its own leases, although the old one has been deposed since the order.

The deposed writer's state alone would not do: a restore deposes it too, and only the witness knows that the seal's condition held.
A standby that reaches neither cannot know whether the witness has sealed. Nobody writes then until a line is mended.

## Test

`cases/flips/seal_whose_answers_are_lost.py`, and `UnansweredSealTest`, which cuts the line at each 10 ms. Both fail without the fix.

## Cost

By reading, not measured: one more call, only after a seal's answer was lost. Such a failover waits a whole lease of 4.08 s; on b2c90192 it did not end.
