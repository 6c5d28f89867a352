# A closed cluster made new producers drop their connections to the writer

IDs: none; from the changelog of the refused 0.4.0
State: fixed
Found by: a model testing the refused 0.4.0 with a lost region

## How it showed

A new Java producer never reached the healthy writer while the standby was empty.

## Cause

The writer names the standby's brokers. The emptied standby answered a greeting for the writer's cluster ID with an order to start again from the
bootstrap addresses.

## Fix

A closed cluster hangs up on a greeting that names a cluster. The fix is carried over.

## Test

`cases/flips/closed_cluster_greeting.py`.

## Cost

None.
