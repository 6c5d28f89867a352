# A switchover slowed the producers for 45 s, and was then refused

State: fixed
IDs: 0.5.0 K171
Found by: a model reading the project's records, and staged by one testing overload

## How it showed

Sixteen producers offered one partition 1.3 times its connection, in requests of 1 MB. The brake lowered that only to 1.1.

## Cause

The link had degraded and fallen behind, and the brake forgives what is owed beyond 5 s.

## Fix

A synchronous link [no longer falls behind](../pushing-back.md). On an asynchronous one the brake is no stronger, but the switchover is refused after 18 s if it does not help.

## Test

The simulation's `OverloadTest`.

## Cost

By reading, not measured: a switchover that the brake does not help is refused after 18 s, not 45. So one whose line would have widened in between must be repeated.
