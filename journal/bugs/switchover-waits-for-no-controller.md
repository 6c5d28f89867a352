# A switchover paused for its whole timeout if the standby lost its controllers

State: fixed
IDs: 0.5.0 K77
Found by: a model reading the project's records

## How it showed

[By reading](../a-silent-standby.md#faults-that-still-pause-writes-for-over-10-s), and then in the simulation.

## Cause

The standby's brokers still answered the writer's greetings.

## Fix

A greeting does not count while the standby's driver says that its controller is silent.

The old writer also used to send clients ahead at the handover. When the new writer then froze, Java producers went on 23 s after the take-back. They now wait at the old writer until the other is seen to write, and went on after 0.6 s.

## Cost

By reading, each switchover's pause grows by about a round trip and the making of a connection. That was not measured. A client that asks the standby itself during its promotion is still led there.

## Test

`SilentStandbyTest`, `RouteTest` and `by-hand/clients_at_a_silent_new_writer.py`.
