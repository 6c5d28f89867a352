# With `--skip-peer` a replay wrote a transaction without its start

IDs: none
State: fixed
Found by: a model reading the code of `lost` and replay

## How it showed

The old writer had [deleted a transaction's first record](transaction-without-its-start.md). A replay with `--skip-peer` counted the rest as whole, and exited 0.

## Cause

Only the failover's report shows that, and a missing report passed for a clean one.

## Fix

The writer's history is read even with `--skip-peer`. If no cluster that answers has the report, a transaction must show its own start: the cut is at 0, or its first sequence number is.
Otherwise its producer is left out, unless the operator gives `--nothing-deleted`.

## Test

`cases/replay/forgotten_producers.py`.

## Cost

Without the other cluster, most version 1 transactions need that option.
