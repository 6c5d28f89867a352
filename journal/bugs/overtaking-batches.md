# A batch that overtook another was stored across the gap

IDs: history-3, more-1, 0.5.0 K144, ends-1
State: fixed. Where no live broker has refused the first batch, open for a stall of over 3 s, over 30 s after the election, or just after a lossy failover. Stock Kafka has it at any stall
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
one whose state has expired sends the same, and Kafka lets it start anywhere. There, a client thread that stalled at that very instruction through two back-offs was still overtaken (K144).

A slow log callback stages that with librdkafka itself. Both records were reported as delivered, and only the second was in the log: on stock Kafka after a stall of 0.3 s at most, and with the agent within 3 s.
The loss is silent only if the thread wakes between the second batch's append and its answer. If it wakes later, the first record fails as out of order.

So in a leader's first 30 s such a batch is refused for 3 s. Only a former leader can have had the earlier one. In the ten minutes after a lossy failover such gaps are the rule, and two back-offs still decide.

The first form waited 5 s in each partition, for ten minutes. A model testing it showed that this adds up (ends-1): after a clean switchover a quiet producer took 72 s to flush 14 partitions, its transaction timed out,
and a send with a timeout of 5 s failed. Now a producer that has waited in vain does not wait on that broker again until the next election.

Timing is only evidence, but a former leader that refuses a first batch knows that there is one. It now tells the leader (`FirstBatches`), which then refuses the later batches until that one comes, or its producer takes a new epoch.
That covers preferred elections, reassignments and rolling restarts, at any stall. It tells instead of being asked, so an idle producer waits for no call, and the usual write costs nothing.
It cannot cover a batch that never reached a broker, as in `stalled_first_batch.py`, or one whose broker has died.
After a switchover or a lossless failover, the old writer's following listener tells the new writer too. Nothing waits for that call, and the 3 s cover its way.
After a lossy one it is ignored: the refused batch may be a late copy of one that was acknowledged, and would never come.

| Other way | Why not; the last two by librdkafka's source |
|---|---|
| Refuse it for good | Every producer that was idle for a day loses a send, after its whole delivery timeout, where it must see only a pause. Built: `through_two_lossless_flips.py` then fails with "an idle producer cannot go on" |
| Refuse it for good if the producer ID is too young to have expired. Not built | A replica that was built after retention had run, or a topic that was made again, forgets young producers too, and they would lose a send. Producers older than a day gain nothing |
| Answer "unknown producer", and let the client decide | It dies of that at any retry |
| Answer "out of order" | It dies of that if the batch is its first, as when its state has expired |

## Test

`cases/producers/overtaking_batches.py`. On 0.3.0 three of its four overtaking batches at the switchover were stored, and the
fourth made its transaction abort. `through_two_lossless_flips.py` has the older batch, and a stall of 2 s. It failed before either form.
`clients/stored_write_is_refused.py` has the former leader's word, and the first case the old writer's.
`by-hand/stalled_first_batch.py` has the real client. It is the expected failure with `STOCK=1` or `STALL_S=7`.

## Cost

Two back-offs for a librdkafka producer's first batch in a partition after a loss, or after its state has expired. At a new leader that is 3 to 4 s on each broker, and a send with a shorter timeout fails.
