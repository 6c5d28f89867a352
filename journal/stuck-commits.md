# Stuck commits

A commit that cannot write one of its markers, because a partition is offline or short of replicas, is in flight for as
long as that lasts. A round that waits for it never ends, and a failover then loses every commit since, on every topic.

## Three ways

| Way | Where it is |
|---|---|
| **Wait** for it, holding nobody meanwhile | `cd1cbfb`, "Refuse offsets that would make a transaction span links, and test whole transactions" |
| **Complete** it: list it in the point, and write its missing markers at the failover | `344be59`, "Try completing stuck commits at the failover, in the simulation"; a prototype on top of deferring, for data partitions only |
| **Defer** it, with all that depends on it, and go on with the rest | The product |

## Waiting against deferring, on real clusters

`PointBenchmark#lossWhileACommitIsStuck`, on a busy 32-core machine with a 60 ms round trip, one run each. The only
replica of a partition is killed under an open transaction, which then commits. Eight producers go on committing to
another topic for 20 s, and then the writer is killed.

| Way | Acknowledged on the other topic in those 20 s | Lost at the failover |
|---|---|---|
| Wait | 630 | 646 |
| Defer | 473 | 12 |

## Deferring against completing, in the simulation

`StuckCommitComparison` in `344be59`: two applications, 20 s of trouble in one partition of the first, 20 seeds. In the
shared rows, 2% of transactions use any partition. The figures are commits lost of those completed; none was torn.

| The partition is | Applications | Defer | Complete |
|---|---|---|---|
| Short of replicas | Apart | 151 of 15,987 | 131 of 15,988 |
| Short of replicas | Shared | 5,426 of 6,571 | 9 of 6,070 |
| Offline | Apart | 151 of 15,987 | 140 of 15,923 |
| Offline | Shared | 6,325 of 7,291 | 6,397 of 7,262 |
| Slow on the standby | Apart | 16,151 of 31,838 | 16,151 of 31,838 |
| Slow on the standby | Shared | 31,467 of 31,963 | 31,467 of 31,963 |

Completing wins one row, and wins it clearly: a partition that is short of replicas still has a leader to say where the
commit's data ends. Of an offline partition nobody can say that, and the standby lacks a slow one's data, so there it
gains nothing. It would also have the cut write commit markers, the groups apply offsets that have no marker, and the
producers' handover count a commit that its log calls unfinished. A mistake in any of those commits something that
should not be, where a mistake in aborting is in quarantine. Deferring helps in all three kinds of trouble and writes
nothing new, so it was chosen. Completing could be added on top, for that one row.

## What deferring needed

The first idea was to let unconnected sets of partitions advance by themselves. That gains nothing alone: all producers
share the partitions of the transaction log and the offsets log, which connect everything. Those logs are never cut,
only read, so they can be judged producer by producer. A producer that is held back keeps an older mark in them, its
lane, while the logs move on.

Deferring also replaced a worse rule. A topic that was still catching up had been excused from the point after 15 s,
which gave up its transactions' atomicity to keep the rest fresh. Now it holds back only itself.
