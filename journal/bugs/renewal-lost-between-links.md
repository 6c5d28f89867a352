# A live producer is fenced when two links fail over in opposite directions

IDs: none
State: open after a lossy failover
Found by: a model extending the model of settling with lost renewals

## How it showed

In the model only. One link fails over to a cluster, which closes every idle transactional ID there. A producer of a second link, which that cluster writes, aborts and takes a new producer ID.
Before any of that has crossed, the second link fails over the other way. The producer is fenced, and must be restarted. Nothing is lost.

In 5 of 1,200,000 runs the second link's failover fenced the live instance in a related way; in the one that was read, its shadow had a renewal that the first link's cut had lost.

## Cause

The new writer admits an unknown producer ID only if it has seen that the entry was closed.

## Fix

None. Admitting unknown IDs after a take-back left a third of these runs, and made settling twice differ from settling once. Admitting them after every failover would let in
a fenced instance [whose own ID was lost](old-producer-id-returns.md), and a stop is the lesser harm.

## Test

`SuccessionTest` counts these runs, and fails once there are none.
