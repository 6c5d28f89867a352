# Copying a compacted log again, safely

## Problem

After an outage longer than the writer's hold, the standby empties a compacted partition and copies it again. The first
design did that with no stored state. Reading it against the promises showed four ways to a silent wrong answer, and
`OutageIT` now stages each on real processes.

| Way | Why |
|---|---|
| The standby never notices | It asked the source's cleaner checkpoint. A replica that was reassigned or wiped has the holes of its leader's compaction and no checkpoint. Kafka also writes the checkpoint only after it has replaced the segments. |
| A follower keeps deleted keys | One that is down sees the same epochs and a longer log when it returns, so it simply goes on. |
| Half a copy is promoted | A failover refused a log that ends below the recovery point. But the point is as old as the outage, so the new copy soon passes it, while keys whose old value was compacted away still lack their new one. |
| The old writer destroys its suffix | Its retention ran on, and its hold on compaction lapsed, although it could not know whether it was still the writer. |

## Noticing

| Option | Why not, or why |
|---|---|
| The writer stores in its metadata log that a hold has lapsed | Copies again every partition whose hold lapsed, also those that the cleaner never touched |
| Scan the source's log for holes at each alignment | Unbounded work inside a call that has 5 s |
| Look for a hole in what is fetched | Chosen, beside the checkpoint, which tells earlier. While the hold works there is never a hole above the copy's end, and the loop over the batches was there already |

A copy from nothing may pass the holes that its source had when it began, on that one replica.

## The absent follower

The leader cannot keep one follower out of the ISR without a hook in every fetch. So the follower gets a note, like those
for suffixes, and empties itself in `makeFollower`, before its fetcher starts. That runs only for a new leader epoch, and a
follower that was merely paused would not see one. So the leader stores the note, raises its epoch, and only then fetches.
The note needs no "applied" flag: a replica outside the ISR may empty itself twice at no risk, and one inside has done it.
The exception is an eligible leader replica, which Kafka may elect cleanly. It empties itself only while the copy is not yet whole.

## Half a copy

| Option | Why not, or why |
|---|---|
| Keep the old copy in quarantine | Three more copies of every such partition, with its deleted keys, until somebody purges them |
| Go on from the old end, and remove the keys that the source lacks | A cleaner of our own on every replica. It is the only way to have a whole copy throughout, and was not built |
| Store the offset at which the copy is whole | Chosen. A failover that would keep less leaves the partition closed, and `check` fails meanwhile |

It is compared with what the cut would keep, not with the log's end: an old point can cut a transactional partition far back.

## Whose retention

The phase cannot tell: a writer that was cut off, or has just restarted, still reads WRITING. The lease can. A broker without
one takes no writes, so stopping its retention and compaction cannot fill its disk.
