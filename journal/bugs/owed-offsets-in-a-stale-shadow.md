# A lossy failover kept a commit without the offsets that it had carried over a switchover

State: fixed before any release had it; the pipeline is held
Found by: a model staging the ways out of [the order](../no-point-on-a-level-link.md)
Test: `EXIT=failback system-tests/by-hand/exits_from_the_order.py`

## How it showed

A pipeline's transaction had its records and its offset when the switchover came. The old writer's copy of `__consumer_offsets` was kept from catching up.
The transaction committed on the new writer, which then degraded and died. After the lossy failover the old writer had 7 commits, and the group's offset of the sixth. So one input would have had two results.

## Cause

The decision had crossed, so the commit was owed and its parts were committed. Its offsets were open only in the old writer's own coordinator.
A [stale shadow](../stale-shadows.md) has an empty base, so nothing in it counted as owed, and the settlement aborted the coordinator's open offsets.

## Cure

If an owed commit names an offsets log whose shadow has an empty base, the pipelines of that coordinator are held, and `check` names them (`ShadowReader#mayLackOrdered`).

Committing the coordinator's own open offsets would spare the operator that. It would cover only a shadow that is still stale at the failover, and not one that caught up after its base.
Renewing the transaction shadows only after all offsets shadows would prevent it, and delay every first commit after a switchover.
