# Back-to-back transactions on a synchronous link

These changes are in the history, but not in the release. One failure is untraced, and none of them has met a fault on processes.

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

`twinlog bench --contenders twinlog_sync --steps steady,back_to_back --rtt-ms 60 --partitions 48 --rate-mb 1 --record-bytes 1000 --warm-up 30 --seconds 12 --rounds 1`, on 32 idle cores.
The first two rows ran in turn on one machine, and the last two on another. Stock Kafka's figure is from an earlier run.

| Change | p50/p99 of three runs, ms |
|---|---|
| None | 451/708, 455/709, 385/721 |
| The append does not wait for its adding to cross, but the client's answer does (`AddedWrites`) | 367/410, 369/414, 368/406 |
| Markers of version 2 use up to eight connections (`MarkerRequests`) | 261/394; **two runs failed** |
| A leader repeats an adding each 5 ms for 500 ms (`AddingRetries`) | 238/270, 235/262, 236/257 |

A plain write took 75 to 78 ms in all of them. The last change overrides two of Kafka's settings for all topics of a synchronous writer, and would speed stock Kafka up too.

## Why the first is safe

A record can now cross without its adding, but is then not acknowledged. After a failover [its leader aborts it](bugs/hanging-at-a-lossless-failover.md), and its producer cannot write there until then.
The offsets log has no such sweep, so its adding is still held. So are errors, and a client's own adding.

`CoordinatorSimulationTest` now has elections, which fail every wait and forget the receipt, and degrading. It fails if a write is answered before its adding has crossed, if nothing sweeps,
or if the offsets' adding is not held. The leader's wait and the promotion are models there, and `AddedWrites` has no test of its own.

## Left, before any of it is released

1. With the further connections, two of six runs ended in their warm-up, where a producer got `InvalidTxnStateException` with Kafka's default text. None of six did without them. The cause is unknown.
2. A transaction whose adding did not cross is missing from the failover's report, and shows in the history as `hanging`. Its producer waits up to a second for that.
3. The lossless cases and the drills, on Kafka 4.3 too.
4. One held adding of offsets still holds up the leader's others. Pipelines were not timed.
5. Each transactional write asks its coordinator, also when its partition was added long ago.
