# A restarted writer took its dead standby for an old release

State: fixed
IDs: suspects-10
Found by: a model staging a code review's suspicions

## How it showed

With `never` and a dead standby, the writer's broker restarted. `link alter --degrade-after 1s` was then refused, as needing release 0.5.0.

## Cause

A party that has not been heard since the start has version 0.

## Fix

The releases are checked only if the old policy did not need them too. Likewise an addition of topics no longer disarms a link that has ever held an answer, for want of a version.

## Test

`cases/links/never_means_never.py` and `NamedCausesTest`.

## Cost

By reading, not measured: none. It removes a refusal and a disarming.
