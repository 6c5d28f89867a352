# Crossing the gap that a failover leaves in a producer's sequence

## Problem

After a failover the new writer has batch 7 of a producer that saw 9 acknowledged. Stock Kafka refuses 10. In the
experiments that preceded the design, the Java client recovered by raising its epoch, and librdkafka died.

## Who may skip

| Option | Why not |
|---|---|
| A set of producers on the leader, made at the cut | Lost at a leader change, and needed again after the next flip |
| Drop all producer state at the cut | A retry of a mirrored batch would be stored twice |
| Ask the log: is the producer's last batch from an earlier generation? | Chosen. No state, and true on any replica |

It is wider than needed: it also holds after a switchover, where there is no gap. A producer that sleeps through a failover
and the failback needs exactly that, and `ProducersIT` has one.

## Order

The first plan was to let every client skip. The Java producer's source shows that it sends a new batch to a new leader while
earlier ones are still in flight to the old one. Taking that batch for the gap would lose the earlier ones. A drill then
showed it at a plain switchover: sequence 85 arrived while the log ended at 83, 54 such cases in a run. So a Java client is
never allowed the gap, and gets Kafka's own answer, which it handles. Kafka logs a stack trace for each, so the refusal is
made with an error that it does not log, and renamed in the response.

Other clients are taken to have one connection in use for a partition. There the danger is a refused batch with another
behind it. Remembering the lowest refused sequence would mean reading every batch on the way in. Instead a connection that had
a batch refused may not cross a gap in that partition, and is closed, so that the client starts again from its first batch.

The client is recognised by the software name that it sends. The drill's own producer, built on the Java client's network
layer, sent that name too and took the refusal for fatal until it learned to raise its epoch.

## A batch that is refused for good

An overloaded secured drill once ended a Java producer's send with `OutOfOrderSequenceException` after a failover. Its evidence
was gone, and four more such drills passed, so the cause was sought in the clients' source (Java 4.4, librdkafka 2.15).

The Java client retries that error until the batch's delivery timeout, and shows it only if an answer arrives just as the time
runs out. So some batch had been refused for 120 s. The client starts a new epoch only if the refused batch is the next after
its last acknowledged one. A batch *below* that is sent again unchanged for ever, and holds up the producer's other partitions
on that broker. There were two ways to get there:

| Way | Why a flip makes it likely | Now |
|---|---|---|
| Kafka lets a producer that it does not know start at any sequence. Batch 0 is refused or still at the old writer, and batch 1 is taken | The fence refuses batches, and a failover can lose all of a producer's batches in a partition | An unknown producer's start above 0 counts as a gap, under the same rules |
| Batch n crossed, but its answer did not. Five newer ones reach the new writer before n is retried, and Kafka remembers only five | The limit of five in flight is for each connection, and the old one may be silent for 30 s | The leader [looks for the batch](forgotten-batches.md) in its log, and answers with its offset |

The first is worse for librdkafka: it takes the acknowledgement of batch 1 to cover batch 0, and reports a record as stored
that never was. `UnluckyProducersIT` stages both with single requests, and both failed before the change. Which one the drill
had met is not known.

For the late retry, `DUPLICATE_SEQUENCE_NUMBER` would have been one line, and both clients take it for success. But it gives no
offset, and it is false wherever Kafka had let the producer start above n. Keeping each producer's last five batches from before
the cut would cost memory on every partition and be lost at a leader change. The search is rare, reads only headers, and is
exact.

A transaction of version 1 has the first race too, and then hangs until its timeout fences it. That fits the producer that was
held for over a minute in [moving-clients.md](moving-clients.md). There the refusal costs an abort, so it applies only for ten
minutes after a promotion; later, an unknown producer is one whose state has expired. Version 2 already demands sequence 0.

Looked at and found sound: a leader change after the cut and two failovers in a row (the log answers the same), and a last
batch that retention has removed (no epoch counts as an old one).

## A duplicate after an election that the standby never heard of

A secured `chaos-small` run (seed 3100) stored one record twice in its `failover-unclean` step, at offsets 3467 and 3749.

| Time | What happened |
|---|---|
| 0 s | The record is stored at 3467 and crosses. Its leader is killed before the producer has the answer |
| 11 s | A replica that ends at 3379 is elected, with the standby cut off. Six acknowledged batches of this producer are gone there too |
| 25 to 30 s | That history takes writes, and any retry of the batch lies beyond a gap. Then the region dies, without having stored the record again |
| 38 s | The standby, which never heard of the election, is cut at 3470 and stores the record again |

The first guess was that the new writer had forgotten the batch. But it was its producer's last one there, and Kafka answers
such a retry before any of our rules run. The refusal itself is in no log, and the segments were gone, so the steps were staged
with single requests. The old writer answered `OUT_OF_ORDER_SEQUENCE_NUMBER`. After the failover, an unchanged retry got its first
offset, and the same record in the next epoch was stored twice.

The refusal is Kafka's own, and does no harm on one cluster, where the first copy is gone for good. The failover brings that copy
back, so the fault is ours and the checker is right. There were three cures:

| Option | Verdict |
|---|---|
| Let the Java client cross the gap on the old writer, and keep its epoch | It loses a batch that is still on its way to the former leader; see [Order](#order) |
| On the new writer, compare an epoch's first batches with the producer's last ones before the cut | Equal records with equal timestamps may be new ones. It trades a duplicate for a silent loss, which P4 forbids too |
| Give a retriable error in place of the refusal, until the standby has followed the election | Chosen. While the standby is down these producers stall until their sends expire, which they can see; a duplicate they cannot |

It was first filed as an open fault, on the guess that telling the leader would need a new message. Seed 5103 then stored five records
twice at the same step, so two of 16 secured runs had met it. The message already existed: the standby describes its log to every new leader
before it fetches, and again after it has truncated. With the log's end added, the leader sees whether the copy is a prefix of its own
(`LostTails`, staged in `TornRetryIT`).

That first cure left two ways to the same duplicate. `TornFailoverIT` stages each up to the failover, and both stored the record twice.

**The standby's followers.** Its leader's word was taken for the whole copy, but a follower that has not truncated yet can be elected. So can one that left an
ISR that is below its minimum. The description now says whether there is such a replica, and is sent again once there is none (`Assurances`). Delaying the
alignment itself would have been shorter, but a dead follower would then keep records from crossing until it is fenced.

**A producer that lost all of its batches.** A known producer's gap proves a loss, so the leader need not have seen the election. An unknown producer is mostly
one whose state expired after an idle day, and a standby's outage must not fail its sends. So only the leader that the unclean election chose delayed it,
and a change of leader lost that knowledge.

| Option | Verdict |
|---|---|
| Followers remember the election too | Tried first. They never hear that the standby has followed, and a restart still forgets |
| Store each unclean election in the metadata log | The controller would have to write it with the election, on each path to one. Idle producers of that partition would still wait for the standby |
| Take the batch as it is, as Kafka does | No batch is numbered anew, so none is doubled. But it may overtake an earlier one |
| Refuse it once, and take its retry | Chosen. The Java client retries a batch only when it is the partition's first unanswered one (`RecordAccumulator`), so a second arrival proves that none is earlier |

It applies only while the standby has not followed the current leader, and nothing is remembered of elections any more. The same proof would let a known
producer go on too. Its refusal is Kafka's own, though, and the only sign of the loss that a client gets, so it still waits.

The first test's "known" producer turned out to be unknown: its records had no timestamp, so a restarted broker took it for expired. Both kinds got the
same answer then, which hid it.

## A stall that is Kafka's own

Ten runs of nothing but unclean elections and failovers tried that cure, and none stored a record twice. In two, a pipeline on transaction
version 1 aborted the same transaction about 180 times until the drill gave up. The new delay was the first suspect, but it never applies in a
transaction, and every refusal in the logs was Kafka's. The election had discarded all of the producer's batches of its current epoch in one
partition. The Java client asks for a new epoch after such an error only if it is not already committing, and the pipeline's sends always failed
inside its commit. The drill still fails for it, since no allowance can tell it from a stall of ours. That `flush` avoids it is read from the client's code, not tried.

## A gap after a switchover

The `smoke` drill with librdkafka, on an overloaded machine, lost 32 acknowledged records in two partitions, each at a switchover. All were "acknowledged" at offset -1, in the same millisecond as the producer's next record.
That is librdkafka's implicit acknowledgement: a success makes it report every earlier batch as stored. So the new writer had let a later batch cross a gap.

Both partitions had been stalled inside the client, for 19 s and 6 s, from a moment at which the writer refused writes, probably for a late lease. Why they stalled, and how the later batch passed the rule on refused connections, is **not known**.
No broker logged a sequence error there. So two rules were added that do not depend on it:

- The rule allowed a gap to any producer without a batch of this generation, although a switchover loses nothing. Now one that wrote in the generation before a switchover has no gap. Both cases were of that kind.
- Where a gap can be real, librdkafka's batch is refused once. It then sends its first open batch again, and only that one may cross. This is from its source, and was not staged.
