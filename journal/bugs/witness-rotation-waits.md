# Rotating the witness's certificates stopped a writer whose standby was silent

IDs: ops-9
State: fixed
Found by: a model testing the operator's tools

## How it showed

With the standby frozen, a new trust store stopped writes for 1.6 s.

## Cause

The listener was closed gracefully before the next was opened, which waits 5 s for a silent TLS connection.

## Fix

It is closed at once.

## Test

`WitnessServerTest.aSilentConnectionDoesNotHoldUpARotation`, which took 5.08 s without the fix.

## Cost

A call under way at a rotation fails, and is repeated.
