# Receipts (partly not in the product)

This is the shelved 0.4.0's design. Release 0.5.0 keeps its way back, and [bounds the high watermark](bounded-watermark.md) in place of the rest.

**Problem.** A zero-loss write may be acknowledged only once a failover would keep it, and nothing told the writer what the standby had.
A fetch does not: the writer moves a stream's offsets itself. The floor is one round trip and the standby's own replication.

## The way back

| Option | Verdict |
|---|---|
| Count the standby as an in-sync replica | Not built. It would copy uncommitted records, and every record of a transaction's protocol would cost a round trip |
| Put receipts in the feed's requests | Not built. A connection's requests are served in turn, so a receipt would wait behind those that wait for records |
| The stream of positions | Not built. It passes through two drivers, ten times a second |
| **A connection from each standby broker to each of its sources** | Chosen. A partition listener wakes its thread, and no receipt waits for the last one's answer |

A receipt is a fact that stays true, so nothing is stored or acknowledged. All are sent again every 2 s and after any failure. It names the source's
leader epoch, and only a copy that is aligned with that leader gives one. It is the lower of the high watermark and the first uncovered commit marker,
since a cut drops plain records behind such a marker too.

## Where a write is held

Kafka's callback for the answer is wrapped in `ReplicaManager.appendRecords`, and the end offset is the answer's base offset plus the batch's count.
A retried duplicate carries the original's base offset, so it needs no rule of its own.

**A wrong guess.** The first hook was on `maybeAddDelayedProduce`, which has the end offsets ready. It attached on both lines of Kafka and never ran:
Scala inlines private methods. Writes were acknowledged across a cut line until `ZeroLossIT` showed it. Hook a private Scala method only after finding its call in the bytecode.

The callback is wrapped for every linked cluster's write, and asks what is held only when Kafka would answer. Deciding at the append would
let a write through that was appended before a degraded period ended and committed after the standby had been found level.

## Readers

The standby's readers are held in `UnifiedLog`. The writer's are held one level up, in `Partition`, since the cleaner, recovery points and the mirror
must see the real offsets. Read-committed readers stop at the standby's last stable offset, which the receipt carries: the writer's own would show a
transaction that a failover aborts. Kafka answers a fetch at once if it stands beyond the end, so a waiting fetch is shown no end below its own position.

A deposed writer serves no zero-loss partition until its rejoin has cut it. It no longer gets receipts, and holds exactly the records that were lost.

## A writer that lacks receipted records

The standby used to follow any writer that had lost its tail. Now both sides apply one rule (`Shortfall`) when the standby describes its copy.
Nothing is stored: a new leader has no receipt before that description, so it can acknowledge nothing meanwhile, unless the link is degraded.
The closed partition does not start a degraded period, or the failover that mends it would not be lossless.

## The loss of a standby broker

Its partitions' high watermarks stand still until Kafka fences it: applications went on 9.4 s after a kill, with the default session of 9 s.
A receipt from a majority of replicas would hide that, but Kafka may elect any in-sync replica, also one without the record. It was not built.

## What it costs

`bench/zero-loss latency throughput`: 2 x 3 brokers on 32 cores, 60 ms apart, 48 partitions, default Java producers, records of about 1 KB. Three runs each, at be7702d.

| | Stock Kafka | Asynchronous | Zero loss | Target |
|---|---|---|---|---|
| p99 at 20 records/s, ms | 15-18 | 17-24 | 88-92 | 105-108: met |
| p99 at 1,000 records/s, ms | 13-14 | 18-21 | 106-114 | 103-104: **missed** |
| One producer, MB/s | | 66, 98, 95 | 37, 30, 35 | 90%: **missed** |
| Eight producers, MB/s | | 243, 381, 348 | 206, 94, 208 | 90%: **missed** |

A default producer has five requests under way to each broker, with one batch of 16 KB for each partition. That is 3.9 MB for 48 partitions, or 56 MB/s at 70 ms, whatever the
broker does. So one such producer cannot reach the target, but it is also a third short of that bound. Why, and why eight fall short, was not found. Zero loss always ran second, on logs that the asynchronous run had just filled.

## Spreading a producer's answers

At 1,000 records a second the p99 is 30 ms above the median. The guess was that five requests go out together and then wait together, so db630d8 delayed answers once until they were
evenly spread. It did that in a model. On brokers **no gain is shown**: the p99 was 104 to 111 ms in six runs without it, and 96 and 106 with it (a7510a9 against db630d8).
The three later runs above have it too, on brokers that were less warm. It was taken out again.
