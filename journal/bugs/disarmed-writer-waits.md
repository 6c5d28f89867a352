# A disarmed writer still waited for the standby

State: fixed
IDs: core-4
Found by: a model testing the core

## How it showed

At a round trip of 150 ms, a write with `acks=1` took 158 ms after `link disarm`.

## Cause

On any degraded link, a log that is not late waits up to 250 ms for its receipt.

## Fix

A disarmed link's logs pass their receipts at once. `acks=1` still waits for the writer's own followers.

## Test

`cases/links/interrupted_creation.py`.

## Cost

By reading, not measured: none. A disarmed writer saves the round trip that b2c90192 paid on each write.
