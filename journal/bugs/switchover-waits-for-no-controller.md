# A switchover paused for its whole timeout if the standby lost its controllers

State: fixed
IDs: 0.5.0 K77
Found by: a model reading the project's records

## How it showed

[By reading](../a-silent-standby.md#faults-that-still-pause-writes-for-over-10-s), and then in the simulation.

## Cause

The standby's brokers still answered the writer's greetings.

## Fix

A greeting does not count while the standby's driver says that its controller is silent. Clients that were already sent to a new writer which then falls silent still wait for their own timeout.

## Test

`SilentStandbyTest`.
