# Taking disk work out of a flip

Measured on 2 x 3 brokers on one 32-core machine with one disk, with 1,980 partitions (1,980 replicas a broker). Other work
loaded the machine (load average 40 to 200), so the variants ran in turn on the same brokers.

## The epoch file

The first record of a new epoch makes each replica rewrite its epoch file, with two fsyncs. Followers do that one partition
after another, and `acks=all` writes wait for them.

| Option | Outcome |
|---|---|
| Write the entry ahead of the flip | Not built: its offset is the cut, which is not known yet |
| Write the file without fsync | Not built: a power loss could leave it empty, with all older epochs lost |
| Write it later | Chosen |

Kafka's recovery rebuilds missing epochs from the batches above the recovery point. So the file is written before any flush,
and otherwise after 15 s. Recovery does not remove epochs, so a truncation that removes one writes the file at once. A system
test kills a follower before the write, and checks the rebuilt file.

A drill then found a leader whose file lacked an epoch after a clean restart, in one partition of 180. It told its followers
for ever that they had diverged. A cut rolls the segment, whose flush writes the file in the background, just as the abort marker
begins the new epoch. The log was marked as unwritten with `putIfAbsent`, which we had taken to wait for the write, since that runs
inside `computeIfPresent` on the same key. It does not: it saw the entry that was about to be removed. `EpochCheckpointsTest` has the race.

| One write to every partition after a switchover, ms | Written at once | Deferred |
|---|---|---|
| First round | 3,615, 5,056, 5,441, 4,565 | 1,237, 990, 1,697, 1,673 |
| Second round | 984, 1,446, 1,238, 1,223 | 1,187, 1,086, 1,296, 1,395 |

A standby's own epochs never enter the file, so the old writer's jump to the next band writes none while it is applied.

## The recovery checkpoint

Each truncation rewrites and syncs the checkpoint of the whole log directory. We had planned to batch these. But the
checkpoint changes only if the log is truncated below its recovery point, and a suffix normally lies above it, so the rewrite
is skipped instead. That also helps stock followers, which truncate one partition at a time.

In a rejoin with a suffix in each of 1,980 partitions, reconciling them took 5.8 and 2.9 s with this and the deferred epoch
file, and 14.8 and 8.1 s with neither.

## Producer state

A truncation replays the active segment to rebuild producer state. For one log with a 500 MB segment in the page cache, two
runs each:

| Batch size | Kafka's snapshots only, ms | With a snapshot every 10 MB, ms |
|---|---|---|
| 1 KB | 1,117, 983 | 44, 49 |
| 16 KB | 91, 81 | 7, 7 |

Busy standby replicas now take a snapshot every 30 s. The newest is never used, because a snapshot keeps only each producer's
last batch, and a retry of an earlier one would no longer be seen as a duplicate.

## A cost of our own

The cut of 2,148 idle partitions took 2.0 to 2.1 s in every run. We first suspected a wait for followers. Thread dumps
showed that we woke readers for every partition, changed or not, and that each wake made a parked follower fetch scan all of
its partitions. Waking only for changed logs brought the cut to 45 to 81 ms.

## Saving suffixes

One rejoin on `wide` spent 81 s in `partitions`. The broker that had started first led most partitions, and 657 of them had a suffix.
Each suffix waited for two replicated appends of its own, its records and its index entry, 32 suffixes at a time. An append takes
up to seconds while the followers truncate. A failover's cuts take the same way.

| Option | Verdict |
|---|---|
| More threads alone | Each append holds a connection, and every index entry goes to one broker: 48 x 512 sockets there |
| One call that saves many ranges | The callers handle each partition's failure apart, and would all have had to change |
| 512 threads that share appends, with 32 MB read ahead at most | Chosen. One append to a partition is on its way, and small entries gather behind it |

In the next run, 840 suffixes, 486 of them on one broker, took 5.0 s. Both runs were at a load average of about 100. Release 0.1.0 reads
only the first piece of a batch, so nothing is shared until every node is upgraded.
