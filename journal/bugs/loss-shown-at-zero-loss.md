# A protected link showed a loss, and not its held commits

State: fixed
IDs: 0.5.0 K10
Found by: a model reading the project's records

## Cause

`LossMs` was the bound for a lossy failover, which grows while answers are held. `HeldRecords` went by watermarks, which a coordinator's answers do not wait for.

## Fix

The gauge is 0 at `zero-loss`. `loss_ms` in `status` keeps its meaning. `HeldRecords` also counts the answers that wait in the coordinators' logs.

## Test

`cases/platform/monitoring.py`. On 0.5.0 it fails with a `LossMs` of 72. No test has a held commit.
