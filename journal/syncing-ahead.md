# A standby syncs before the failover asks

## The problem

A failover [opens only once every replica is on its disk](durable-cuts.md). At 2 x 48 brokers and 500 MB/s that took 4.7 of the 6.1 s before the opening: each broker had 1.8 GB of dirty pages.
The same disks had idled for the 7 s since the writer's death.

## Options

| Option | Finding |
|---|---|
| Drop the sync, and only note the cuts | It detects a loss and prevents none |
| Call the failover's own sync early, when the writer is silent | A spike took the step from 1,720 to 74 ms. But it is unsafe on a standby; see below |
| Write back each log on a timer | A model took 2 GB from 1.0 to 0.4 s. But 750 logs every 2 s cost the same operations at any rate, and idle pairs pay too |
| Sync a log whenever it stops growing | By reasoning, every burst of a quiet topic would cost five syncs, and block its appends |
| Sync only the records, since Kafka rebuilds the last segment's indexes | Unsafe, by reading. If the log then rolls without an append, Kafka skips that segment's sync and never recovers it, so its index of aborts could be lost |
| **Sync on silence without telling Kafka, and bound the unsynced bytes** | Chosen |

Kafka's `flush` notes the end that it saw at its start as synced. A standby's log can be truncated meanwhile, by a lossy cut or an alignment. The recovery point then lies beyond the end,
and the failover would skip the cut's markers. A raised point also makes each truncation below it rewrite the checkpoint of the whole disk, which is just what a lossy cut does to every log.

## What was built

`log.UnsyncedTail` syncs a log's files and remembers the end that it saw, as Kafka's own object. Kafka replaces that at every append, roll and truncation. The failover's `SyncLogs` moves the recovery point
only where it is still the same object, under the log's lock, and syncs the rest as before. So `DurableCuts` is unchanged, and asynchronous links gain too.

`mirror.writer.EarlySyncs` looks four times a second:

- **On silence.** No fetch has been answered for 750 ms, or a failover is ordered. The design said 500 ms, but an idle writer holds each fetch that long. Only logs that have stood still for one look are synced, since an index's sync blocks appends.
- **Above 256 MB unsynced,** it forces the records of the logs that have most, four at a time and without a lock, until the rest fit. An idle pair never gets there.

Linux reports a failed write to one sync only. So an early sync that fails takes the disk offline, as Kafka's would. Ignoring it would let the failover's sync succeed.

## Measured

On one idle machine of 32 cores, with all six brokers on one ext4 disk, old and new in turn:
`bench/flips reference-wide mode=sync partitions=750 rate_mb_s=40 records_per_s=4000 warmup_s=20 steady_s=12 steps=failover-late`.
Its kernel writes dirty pages back only after 600 s, so each broker of the old build had about 1.3 GB to sync. Every promise held.

| Three runs each | Before | After |
|---|---|---|
| The `sync` step, ms | 4,776; 536; 355 | 62; 57; 58 |
| From the order to the opening, ms | 7,221; 901; 1,720 | 396; 403; 392 |
| The last partition's first write, ms | 8,284; 2,196; 3,292 | 1,727; 1,582; 1,614 |
| A write's p99 in steady running, ms | 297; 193; 236 | 193; 199; 182 |

The first old run also waited for its host's processors, so it is no fair sample. Forcing cost the writes nothing that shows on this disk, which is fast. A slow cloud disk was not tried.
The two halves were not timed apart here. The spike was the sync on silence alone, and the model the steady writing alone.

On separate machines, at 2 x 12 and 500 MB/s, one lossless failover opened after 0.46 s with a `sync` step of 0.11. All twelve brokers had synced 1.3 to 2.1 s after the writer's death.

## Left

A broker that leads no copy hears no silence, and begins at the order. One slow follower still holds up the opening.
