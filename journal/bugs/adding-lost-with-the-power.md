# A degraded writer's loss of power could give its last transactions the outcome of the next

IDs: seams-2
State: fixed on a synchronous link; open on an asynchronous one
Found by: a model testing the seams between this release's fixes

## How it showed

In two of two losses of power of a degraded writer under load, transactions of the last one or two seconds went wrong, in both versions. Aborted records were shown, and commits were torn. The history had them as `unproven`.

## Cause

Kafka syncs nothing, and a loss of power takes another end from each log. A partition kept the records, while the coordinator's log lost the adding and the decision, and nothing had crossed.
So [no proof was left](../lost-markers.md#left), and the producer's next transaction there took the records in. Stock Kafka should do the same; that was not run.

## Fix

While the link is degraded, each step of a transaction waits until the in-sync replicas have synced its log (`DegradedSyncs`): an adding, a write, offsets, and the decision, which markers wait for too.
[Version 1 markers](marker-lost-with-the-power.md) did already. A lost version 2 marker is written again from the coordinator's log. A broker has one call under way to each other, and the steps that come meanwhile share the next.

| Other way, by reasoning | Why not |
|---|---|
| Sync only the coordinator's log, at a commit or an abort, as first proposed | An open transaction still loses its adding. And a coordinator that remembers more than a partition commits a transaction whose records there are gone |
| Sync the partitions once, at the commit, and abort what is open after a loss of power | A coordinator cannot tell that a partition's brokers lost power, nor the partition that it lost a whole transaction |

## Test

`cases/producers/adding_lost_with_the_power.py` stages six forms, and each failed without the fix. It took over from the expected failure of the same name, which removed a marker whether it was synced or not. This one takes only what Kafka's checkpoint calls unsynced.

The finder's load ran again on two brokers a side, through two losses of power, and now also looked for lost parts. Of 432 transactions none was torn, lost or wrongly shown.
Its clients stood still for 1.5 s before each loss, since the sandbox goes by that checkpoint. So no loss fell between an append and its sync.

## Wrong guesses

The case's first abort was of version 2, and still failed with the fix. Its client adds partitions as version 1 does, which no real one mixes, and so the coordinator's log could not prove the outcome.

A reader feared that a commit could be acknowledged after its lease had ended during the sync. `TransactionFence` checks the lease again as the answer leaves.

## Cost

While a link is degraded, paused or unarmed, and so from each failover until its rejoin, each such step waits for a call to each replica and a sync there.
A model testing the fix timed it once, on three brokers a side at a load of 150, with syncs that it delayed. These are medians and maxima in ms, of 4 to 102 transactions each.

| | Linked, version 1 | Linked, version 2 | Unlinked, version 1 | Unlinked, version 2 |
|---|---|---|---|---|
| Zero loss | 986, 1,381 | 1,304, 1,535 | 545, 891 | 440, 1,148 |
| Degraded | 998, 1,339 | 1,261, 1,617 | 483, 829 | 400, 891 |
| Degraded, each sync 10 ms | 1,198, 1,566 | 1,545, 1,811 | 464, 847 | 343, 701 |
| Degraded, one broker's syncs 500 ms | 13,198, 18,872 | 16,846, 18,924 | 195, 5,598 | 157, 8,023 |

So one sick disk slows every linked transaction, since Kafka keeps its replicas in sync, and a log's sync is several of the disk's. Unlinked ones can wait behind them in the requests that brokers share.
Plain writes then took up to 1 s, and not 0.2. No client got an error. A repeat gave the same. The build before took 1.5 to 3.5 s for linked transactions with that disk, and up to 3.8 s for unlinked ones.
Nothing was timed on a quiet machine.
A rejoin that truncates synced records takes Kafka's slower way, which rewrites a checkpoint.

## Left

- An asynchronous link syncs nothing, like Kafka alone. The case with `ASYNC=1` is the expected failure.
- A replica whose sync fails, or takes over 5 s, is passed over in silence: also the leader's own, and a broker of release 0.5.0. A loss of power can then tear a commit as before. No test shows that.
- A sync's wait is not cut short for the unlinked transactions that share its request. That was found too late to change.
- A version 2 write that is appended just as the link degrades can reach a disk before its adding. It is not acknowledged until both have.
- The history still names open version 1 transactions as `unproven` after such a loss, 24 times in that load, although none went wrong.
