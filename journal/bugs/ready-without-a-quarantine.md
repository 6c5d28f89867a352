# `check` said ready, and the failover left partitions closed

IDs: op3-1
State: fixed
Found by: a model testing the operator's tools

## How it showed

With two of the standby's three brokers stopped and `min.insync.replicas=1` on the topics, `check` exited 0. The failover could not write to the quarantine or the transaction state.

## Cause

Internal topics were only tested for a leader.

## Fix

`internal-replicas` blocks while one of them is below its `min.insync.replicas`. It refuses no flip.

## Test

`cases/replay/check_and_the_quarantine.py`.

## Cost

None.
