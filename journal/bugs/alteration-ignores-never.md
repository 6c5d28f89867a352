# Dropping a name switched `--degrade-after never` off

State: fixed
IDs: ops-3
Found by: a model testing the operator's tools

## How it showed

`link alter --exclude-topics` succeeded, and the standby fell silent. Writes went on, and the failover lost about 2,030 records of another topic. `history` had no `degraded`.

## Cause

Such a change disarms the standby, and every unarmed state is degraded. That did not look at the policy.

## Fix

[Any such transition is refused](../only-a-named-cause-degrades.md#never), also in a dry run and for `link replace-standby`. On other links each one is in the history. By reading, a link also stayed level when it gained principals; its standby now levels again.

## Test

`cases/links/never_means_never.py`, `NamedCausesTest`, and the simulation's `CHANGE_IGNORES_NEVER`.

## Cost

By reading, not measured: under `never`, dropping a topic takes three commands where b2c90192 took one. A link that gains principals is degraded until it has levelled again. No write is slower.
