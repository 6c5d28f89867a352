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
