# A degraded writer's loss of power took a version 1 marker, and tore its commit

IDs: 0.5.0 K42, K43
State: fixed for a loss of power on a synchronous link, once the marker was answered; open for an unclean election, a restore and an asynchronous link
Found by: a model's independent check of 238cfea3

## How it showed

The marker had not crossed. Its producer's next abort took that part of the commit in, or a lossless failover aborted it. Stock Kafka tears it too.

## Cause

Under version 1 [nothing tells afterwards](../lost-markers.md#which-transaction-is-it) which transaction a lost marker had ended.

## Fix

While the link is degraded, a leader answers a version 1 marker only once every in-sync replica has synced that log (`SyncedMarkers`). Until then the coordinator would send it again, and its producer cannot begin another transaction.
A replica that does not answer within 5 s is passed over.

| Other way, by reasoning | Why not |
|---|---|
| Each replica syncs as it appends the marker | That is one sync after another under the log's lock, and in the threads that replicate unlinked topics too. It also misses a marker that was appended just before the link degraded |
| Withdraw the verdict of a lossless failover that aborts a hanging part | The old writer would then save the commits that the new one finished as lost, and a replay write them twice |
| Stay degraded while such a part hangs | The lossy failover aborts it too, and loses acknowledged records besides |

So a failover that aborts such a part is still called lossless. `check` fails beforehand, and the history has it as `hanging`.
A transaction whose markers were still on their way needed [its other steps synced too](adding-lost-with-the-power.md).

## Test

`cases/producers/marker_of_a_degraded_link.py`, with two replicas, which tore the commit before the fix. `version_1_marker_that_never_crossed.py` takes synced markers away too, as an unclean election does, and stays an expected failure.

## Cost

While a link is degraded, paused or unarmed, each request for version 1 markers waits for a call to each replica and a sync there. Unlinked transactions in the same request wait with it.
On a paused link with three replicas, one librdkafka producer's transaction over 12 partitions took a median of 148 ms before and 156 ms after, in one run each on an overloaded machine. That disk syncs in 0.25 ms; a slow one will show.
The sandbox's `power-loss` goes by Kafka's checkpoint, so it takes synced markers unless `log.flush.offset.checkpoint.interval.ms` is short.
