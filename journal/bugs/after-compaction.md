# Two rare schedules after a long outage of a compacted log

IDs: sim-1, sim-2
State: fixed
Found by: a model testing logs in the log simulation

## How it showed

Of seeds 2,000,000 to 2,019,999, six failed. Three were the model's fault: its operator would not accept a second restore while the standby rejoined for the first.

| Seed | Schedule |
|---|---|
| 2013696 (sim-1) | A writer's leader dies with a batch that no follower got, and stays down across a switchover. It then keeps that batch, which no other replica has |
| 2009449, 2017761 (sim-2) | A failover puts the earlier copy back. A replica of the old writer then compacts records beyond that cut, before the rejoin has saved them |

## Cause

Read from the shrunk schedules. sim-1: the absent replica follows leaders that were copied after compaction had removed the next epoch's first batches. They file that epoch too late, so the batch
seems shared. The simulation excuses the same on a writer, as Kafka's.

sim-2: the writer's hold had run out, and another of its replicas had compacted those records under the lease. A replica without a lease may still compact as far as it was last allowed.

## Fix

sim-1: the note that a rejoin leaves for an absent replica takes each epoch's start from the old leader's own log, where that is earlier (`Lineage.withErasOf`). Filing an epoch from the gap's start
would have given consumers false truncations. If the old leader was itself copied after that compaction, no log knows the start, as in any Kafka.

sim-2: a writer without a lease compacts nothing, whatever it was allowed before. And while a failover could put an earlier copy back, the standby allows no compaction.

Seeds 3,000,000 to 3,019,999 then found one more, 3014407, which failed before these fixes too. The writer's hold had run out, and it compacted once more while the standby copied from nothing, before the
standby's next word. The new gaps relied on records beyond where the copy counted as whole, and a failover opened it without a key. Now the alignment of such a copy begins the hold again (`Cleaning.awaitCopy`).

## Test

`LogSimulationTest` runs the four seeds, and no longer excuses an old writer that compacts what had crossed.

## Cost

The writer does not compact a partition while it is copied again, or while a copy that it has overtaken keeps trying to start.
