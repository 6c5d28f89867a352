# Reading the new code of 0.4.0, and upgrading to it (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1.

Receipts, overlapping requests, degraded periods, the one-message handover and the served stream were written at the same time. Each was read afterwards at 07e9d5fe
against Kafka 4.4.0's source and against the older code that it meets.

## Faults mended

Each test failed before its fix.

| Fault | How it came about | Now | Test |
|---|---|---|---|
| A batch of a client other than Java's could be stored ahead of its refused predecessor | `SequenceGaps` notes a refusal as the answer is sent. That answer now queued behind a held one, while the next batch was read and taken for a gap. It needs a producer that is new to the partition, or to its generation | Such a client's connection is read on only once Kafka has answered the write without an error | `PipeliningIT#aBatchDoesNotPassOneWhoseRefusalWaitsForItsTurn` |
| A stored write could be told "out of order", after which a client stores it again | The note "this refusal means out of order" named only the connection and partition. An earlier write that timed out waiting for its receipt took it | The note names the request | `PipeliningIT#aStoredWriteIsNotToldThatALaterOneWasOutOfOrder` |
| A reader without `ClusterAction` could see beyond the receipts | The stream's mark lifts the hold, and was authorized only in a session's first request | It is authorized in any request outside a stream | `SecurityIT#aConsumersSessionCannotBecomeAStream` |

The first two have one cause: code that kept something for each connection relied on an answer being sent before the next request was read.

The first fix makes those clients wait for the writer's own replication between requests, as on stock Kafka. Their waits for the standby still overlap. It was not timed.
Doing the same for Java would be one rule less, but Java's order does not depend on the note, and its latency was measured the other way.

## Rounds for barred partitions

At 2 x 48 the driver [took rounds for 50 s after a switchover](mirroring-0.4.md). The logs of that run explain it; it was not staged again.

1. The drill's purger deletes all that it has committed, about three times in two seconds. While mirroring restarted, that overtook four of its six copies.
2. A copy then asks for the source's start, records the gap, empties itself and queues a fetch. If another deletion comes first, the writer answers `OFFSET_OUT_OF_RANGE`, and it begins again after up to 2 s.
3. Three copies caught up at once. `drill-purged-1` was emptied 18 times from 09:55:02 to 09:55:42, and the last such round shows at 09:55:44. After the rejoin the same happened to all six, for up to 11 s.
4. The purger commits its offsets in transactions, so the partition is an input. The finder cannot read across a gap, and only a round gets past one.

Two wrong guesses came first: more commits in a partition than its trail holds, which the load's rate rules out, and rounds with stuck commits, which clear no epoch.

It is not mended, and the manual states it. A shorter pause would only record gaps faster. The stream would have to go on from the writer's log start in the same answer,
and the standby record the gap before it appends. Kafka Streams deletes every 30 s by default.

## Suspected, and not staged

- **A wait that never ends.** A coordinator that reloads under the same leader, while a commit's last record is being replicated, never reports that commit complete. The client's retry is
  answered. But the first wait stays the log's oldest, and would show as `writes-waiting`, or begin one degraded period, until that log's leader changes.
- **A follower with an old lease.** It goes by its last lease, also after that has run out. If that was a degraded one, it serves consumers that still prefer it beyond the receipts, until it gets another.

## Compatibility

Every record and constant that crosses the line or is stored was compared with 0.3.0's. Each new field may be absent. Each new call is used only at protocol 4, or handles its refusal.

`system-tests/by-hand/pair upgrade` ran once, from 0.3.0 to 07e9d5fe, which is before the three fixes. It used a secured 2 x 3 pair on a machine whose load was up to 290 on 32 cores, so its times say nothing.

| Steps | Checked | Lost at the failovers | Result |
|---|---|---|---|
| 5 switchovers, 3 failovers and 3 rejoins, with both releases within a cluster and between the two | 1,027,785 records and 14,450 transactions | 34, 6 and 3 acknowledged records | Every promise held, and both clusters reached protocol 4 |

The link had no zero-loss topics. An upgrade from 0.2.1 was not run.
