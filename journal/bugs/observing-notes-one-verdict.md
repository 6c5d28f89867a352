# `--auto-failover observe` noted only its first verdict

State: fixed
Found by: a model testing automatic failover, by reading

## How it showed

In the simulation, a failover was withheld for a leaderless partition. That got a leader, so `on` would have failed over. `history` had only `failover-withheld`.

## Cause

`AutoFailover` recorded one event for each silence.

## Fix

It records one of each kind.

## Test

`UnattendedTest.observingNotesAFailoverThatWasWithheldAtFirst` fails without it.
