# A batch that overtook another was stored across the gap

IDs: history-3, more-1, 0.5.0 K144
State: fixed; open for a producer with no earlier batch in the partition
Found by: a model testing random load and faults

## How it showed

At a switchover with no fault, librdkafka reported records as delivered, without an offset, that were in no log. Its
transactions also had to abort there. Single requests showed the same at a failover.

## Cause

At a change of leader, librdkafka lowers its count of batches in flight before it queues a refused one again, so batch
n + 1 can reach the new leader first. `SequenceGaps` took that for a gap that a failover had left, at first sight and after any
flip. The client takes a success to cover all earlier batches. Inside a transaction Kafka's "out of order" made it abort.

## Fix

A batch beyond a gap, from any client but Java's, is refused retriably, also in a transaction and for an unknown producer.
Only the retry of the lowest such batch is judged (`Overtaking`); librdkafka's is refused twice. A producer that wrote in
the generation before a switchover never crosses.

Only the last cut is stored, so for an older last batch the leader asks the coordinators' mark whether any lossy failover has come since. For a producer that has none, the retries are evidence and no proof:
one whose state has expired sends the same, and Kafka lets it start anywhere. There, a client thread that stalls at that very instruction through two back-offs, about 300 ms, could still be overtaken.

## Test

`cases/producers/overtaking_batches.py`. On 0.3.0 three of its four overtaking batches at the switchover were stored, and the
fourth made its transaction abort. `through_two_lossless_flips.py` has the older batch.

## Cost

Two back-offs for a librdkafka producer's first batch in a partition after a loss, or after its state has expired.
