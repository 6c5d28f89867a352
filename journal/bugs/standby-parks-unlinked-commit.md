# An unlinked pipeline on the standby hung at its first batch without a result

IDs: 0.5.0 coord-3
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

Its commit was acknowledged, and its group did not move. The next transaction and every new instance got `CONCURRENT_TRANSACTIONS`, while `check` passed.

## Cause

The transaction was stored as that of its group's link, so its markers were parked until this cluster would write that link.

## Fix

[One stored owner](../one-owner.md). Only a link's writer gives it a transaction. What 0.5.0 has parked is judged again from the offsets log, once a second, and released. `check` names a link's transactions that cannot end, without failing for it.

## Test

`cases/producers/unlinked_through_a_switchover.py` has pipelines on both clusters.

## Cost

A coordinator loads again when it releases a parked commit.
