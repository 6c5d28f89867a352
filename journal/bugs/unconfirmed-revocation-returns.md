# An old writer's unconfirmed revocation undoes a later grant

IDs: 0.5.1 wires-2
State: fixed
Found by: a model testing clients and their connections

## How it showed

An isolated writer was sent a revocation and a denial, and confirmed neither. After a lossless failover both were repeated at the new writer. The grant was then made again and the denial deleted.
Within 20 s of the old writer's return, the grant was gone from the live writer and the denial was back. `check` and `history` said nothing.

The isolated writer also held the first call for 60 s, and with it all calls of that Java admin client.

## Cause

By reading: the old writer stores a revocation before the standby has it. Its stamp and the new writer's are concurrent, and of conflicting changes a revocation wins. So the error always closes access, and never opens it.

## Fix

Each controller stores when its own clients last took a permission away (`OwnChanges`). A revocation loses to a change only if that change's cluster made the same revocation later, and then undid it.
The three then have an order in time, and the last is the operator's wish. A revocation that only one cluster ever had wins as before, so an urgent one on a cluster that is cut off is not lost.

| Other way, not built | Why not |
|---|---|
| The new writer's change wins | That urgent revocation would be lost |
| Only an unconfirmed revocation loses | It needs a second write after each answer. And a revocation that timed out would be dropped, though nobody had undone it |

It compares two clusters' clocks. A revocation is lost only if it follows the other cluster's repeat and undoing, and its clock is behind by more than the time since that repeat.
It needs no new protocol: an older cluster that keeps its revocation either learns from the stamp that the other made the last change, or wins as it used to.

The same kind: a deletion's [stored filter](commands-without-records.md) on an old writer also revoked grants that the new writer made much later. It now spares those that are over a minute younger than itself.

## Test

`cases/permissions/unconfirmed_revocation_returns.py`, `MergeTest` and `RevocationTest`. The filter was not tried on real processes.

## Cost

About 50 bytes in the note of each revoked permission.
