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
| Batch n crossed, but its answer did not. Five newer ones reach the new writer before n is retried, and Kafka remembers only five | The limit of five in flight is for each connection, and the old one may be silent for 30 s | The leader looks for the batch before the cut, and answers with its offset |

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
