# A seal whose answers are lost leaves nobody writing

State: open
IDs: 0.5.0 K165
Found by: a model reading the project's records

## How it showed

A lossless failover deposes a live writer, and the standby loses its line to the witness just as that seals. Nobody writes until the witness answers and the command is repeated, or an operator vouches.

## Cause

The standby [lets go of its hold](seal-on-a-stale-look.md#cost) without an answer, and the writer hears of the seal.

## Fix

None was tried. The deposed writer's own state could stand in for the witness's answer, but the promotion needs the witness too.

## Test

`cases/flips/seal_whose_answers_are_lost.py` is an expected failure.
