# Back-to-back transactions on a synchronous link

## The problem

At 60 ms a transaction of version 2 took 460 ms, and 780 at the 99th percentile. Stock Kafka took 55 and 85. The floor is three round trips: the last transaction's markers, the records, and the decision.
The target for the 99th percentile is 85 + 240 = 325 ms.

By reading, the rest went on these:

| Wait | Why |
|---|---|
| A leader's adding | It was held for a round trip. A leader sends a coordinator one request at a time, so each also queued behind another's |
| Markers | A coordinator sends a broker one request at a time too |
| The client's backoff | A leader repeats an adding for only 100 ms while the last transaction ends. The client then sleeps 100 ms |

## Each change, on top of those above it

`twinlog bench --contenders twinlog_sync --steps back_to_back --rtt-ms 60 --partitions 48 --rate-mb 1 --record-bytes 1000 --warm-up 30 --seconds 12 --rounds 1`, on 32 idle cores.
The first four rows also had the step `steady`. Each pair of rows ran in turn on one machine. Stock Kafka's figure is from an earlier run, so the target's p is not from the same one.

| Change | p50/p99 of three runs, ms |
|---|---|
| None | 451/708, 455/709, 385/721 |
| The append does not wait for its adding to cross, but the client's answer does (`AddedWrites`) | 367/410, 369/414, 368/406 |
| Markers of version 2 use up to eight connections (`MarkerRequests`; 817cdf6f) | 261/394; **two runs failed** |
| A leader repeats an adding each 5 ms for 500 ms (`AddingRetries`) | 238/270, 235/262, 236/257 |
| 817cdf6f again | 266/400, 260/390, 256/382 |
| All of this entry, and whatever else had changed by d1424c2f | 225/252, 221/244, 222/244 |

`AddingRetries` overrides two of Kafka's settings for all topics of a synchronous writer, and would speed stock Kafka up too. Three changes have no timing of their own, since that load does not meet them:

- A leader asks its coordinator only for a transaction's first write to a partition.
- Offsets still wait for their adding before the append, since nothing sweeps their log. On a link of all topics they wait at their own leader, and no longer hold up its other addings.
- Markers of version 2 pass those of version 1, which must keep to one connection.

## What a failover makes of a record without its adding

Such a record was never acknowledged. The first form left it to [the sweep for hanging transactions](bugs/hanging-at-a-lossless-failover.md), and passed its simulation. Reading found three faults in that.

| Fault | Mend |
|---|---|
| The record can also cross before the last transaction's completion. The new coordinator sends that marker again, Kafka refuses it for its epoch, and the coordinator gives up for good. Back to back, that is a usual state | A leader answers a marker of version 2 with success, and writes nothing, if its producer has gone on there (`MarkerFence#isRepeat`) |
| The sweep's marker kept the epoch, so nothing made the producer abort | It takes the next epoch. The producer's retry is then abortable, and sets off that abort itself |
| The report left the transaction out, and the history called it `hanging` | The coordinators' `Outcomes` name it as undecided |

The simulation missed the first since it wrote one partition at a time, and did not ask whether what committed had been decided. It now does.

## Checks

| Check | Result |
|---|---|
| `CoordinatorSimulationTest` | Fails if a write is answered before its adding has crossed, nothing sweeps, offsets do not wait, or a repeated marker ends the next transaction. The leader's waits and the promotion are models there |
| `UncrossedAddingIT` | Holds the transactions shadow while records cross, and fails over. Without `isRepeat` Kafka gave up the marker, and the test did not end |
| Two drills on 2 x 3 brokers with 16 producers of both versions, back to back, on an overloaded machine | Five lossless failovers, three switchovers, three killed brokers and 6,020 transactions: every promise held. Only the second had the offsets' change, and it ran on Kafka 4.3 |

No test stages offsets whose adding has not crossed on processes.

## An error that was never traced

The two runs that failed ended in their warm-up, where a producer got `InvalidTxnStateException` with Kafka's default text. Their logs were not kept. It has not come back:

| Code | Tried |
|---|---|
| 817cdf6f | Three runs with the same warm-up, and 18 short ones on a crowded machine |
| With `AddingRetries` and later | Four short runs, the three above, the two drills, and loops of 20,000 transactions at 60 ms and 53,000 at none |
| 0.5.1 | The command above, three times on a crowded machine. None failed; they measured 1,689 transactions |

Kafka gives that text in two places: for a write whose verification a marker has cleared, and for the commit of an empty transaction. No order of our changes that leads to either was found by reading.
Both are logged by the broker, so keep the logs if it shows again.

A second reading, by another model, went through the gate, the lanes, the adding and Kafka's verification. Under version 2 a marker clears a verification only if its epoch is lower than the write's. That takes a repeated marker which arrives
after its producer has ended one more transaction. A lane sends a marker again only after its answer or a lost connection, and a coordinator does so after a load. Neither of the last two is known of those runs.
Java's client then fails the write as abortable, with this exception as the cause, and the benchmark ends at any failure. So it need not have been fatal. In either place Kafka refuses the request, and stores nothing.
A later run at 2 x 48, with flips, logged none.

## Sequences out of order

Three runs on separate machines logged 147 `OutOfOrderSequenceException`s, 34 of them in one at 2 x 48. All say "Expected sequence 0 for transactions v2". That is what a transaction's second batch gets if its first was refused,
as when the last transaction takes longer to end than the leader repeats an adding. The client sends both again. Kafka does not log the first refusal, so that part is inferred.
Without the agent and with `add.partitions.to.txn.retry.backoff.max.ms=0`, 200 transactions back to back logged 21 such lines, and all 800 records were stored once and in order.

## What grows with the brokers

In a run at 2 x 48 and 600 MB/s, before these changes, commits took 4.5 s at the 99th percentile. The standby's log shows one large part: every 5 to 10 s the recovery point asked for a round, mostly as `barred`.
A round holds every commit's markers until the slowest in the cluster has landed, which took 0.8 to 3.2 s. Some of those machines lost half their time to their hosts. The point grew up to 45 s old, and levelling waits for two points.

A repeated marker bars the point, and a synchronous link repeated each marker that had waited 1 s. That limit is for transactions outside the link, so a link of everything now waits 5 s.
That repeats were what barred it is inferred: those logs do not show them. The change has not run at that size.

## Left

1. Log why the point is barred, and run at 2 x 48 again. Under version 2 a marker's epoch names its commit, so the finder could read past a repeat, or an election, with no round.
2. Markers of version 1 still queue behind each other, for up to a round trip.
3. A switchover's final point waits for decided commits, for up to two round trips. On a synchronous link the new coordinators could finish them, as they do aborts.
