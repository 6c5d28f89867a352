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

## Cost

While a link is degraded, paused or unarmed, each such step waits for a call to each replica and a sync there. Writes without a transaction do not, except behind one on their connection. A slow disk will show. This was not timed on a quiet machine.
A rejoin that truncates synced records takes Kafka's slower way, which rewrites a checkpoint.

## Left

- An asynchronous link syncs nothing, like Kafka alone. The case with `ASYNC=1` is the expected failure.
- A replica that does not answer within 5 s is passed over.
- A version 2 write that is appended just as the link degrades can reach a disk before its adding. It is not acknowledged until both have.
- The history still names open version 1 transactions as `unproven` after such a loss, 24 times in that load, although none went wrong.
