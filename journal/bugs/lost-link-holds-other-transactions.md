# A link that awaited its rejoin hung the transactions of other links, and unlinked ones

IDs: 0.5.0 auto-1
State: fixed
Found by: a model testing automatic failover and several links

## How it showed

After the old writer's restart, an unlinked pipeline could not start for as long as the run lasted. Its marker was refused up to 59,000 times.

## Cause

A marker names no group. A broker that had not itself taken the offsets waited for a receipt of every link that it wrote or had lost, and a lost link gives none.

## Fix

That broker now asks the marker's sender for the [stored owner](../one-owner.md) (`MarkerOwners`). No marker and no guess waits for a link that the cluster has lost. Commits and fetches of unlinked topics' offsets wait for no link, whatever their group is called.
Reading the owner from the offsets log would not do: after a withdrawn answer and an election, the log has no open offsets to read.
With three brokers the case still hung. A former coordinator knew no owner, refused the commit on a guess, and so hid Kafka's `NOT_COORDINATOR`. It now leaves such a request to Kafka.

## Test

`cases/producers/unlinked_beside_a_lost_link.py`, `CoordinatorGateTest`, `TransactionFenceTest` and `CoordinatorSimulationTest`. The case shows this failure on 0.5.0.

## Cost

One local call for a producer's first marker after a change of leader. In mid-upgrade such a marker still waits for every link that the cluster writes.
