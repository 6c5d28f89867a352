# Promoting a lossless failover

## The problem

A lossy failover lets each leader abort what is open at its cut. After a lossless one that would tear transactions: a commit is acknowledged once its decision has crossed, which is before any marker has.
Decided transactions must be finished, and only the undecided ones aborted. The shelved 0.4.0 promoted such a failover as a lossy one, and fenced 5 of 16 librdkafka producers for good.

## Options

| Option | Result |
|---|---|
| Leaders abort, after every transaction shadow has been read | Needs a barrier across all coordinators, closed partitions while one is silent, and the decisions stored for late cuts and absent replicas. Not built |
| Let open transactions go on, as a switchover does | Worked in a spike. But one whose producer died with its region holds readers until its timeout, and the promise is that they are aborted |
| **Leaders write no marker, and each coordinator ends its own** | Chosen. A silent coordinator's transactions just stay open until it is back, as after an election |

The choice needs the coordinator to know every partition of an open transaction, which the full gate gives (`holding-coordinators.md`).

## What was built

The cuts are a switchover's, with `abortsOpen`. A coordinator first asks where its shadow ends for good (`ShadowEnds`), so that no second reading can find a decision that the first missed.
An open transaction is stored as `PREPARE_ABORT` with the mark of an interrupted producer, in one record. Kafka sends the markers once the link opens, and keeps the mark when it completes.

- Aborting as Kafka does at a timeout would fence the producer. The mark sends it the way of a lossy failover instead: its commit is abortable, and its abort succeeds.
- Markers with the closed epoch would need no further step, but clients that cannot take a new identity could never write again. So version 1 keeps its epoch, and the entry is closed in memory at the next request.
  Its producer's abort [opens it again](bugs/version-1-aborts-twice.md).
- Members are kept. One that has not been heard gets the short session when a newcomer joins (`UnheardMembers`).
- A share group's beginning crosses before its first record is handed out (`ShareBeginnings`). Its sweep runs only once a second, and a `latest` group would begin anew.

## Seen

| Run | Result |
|---|---|
| 2 x 3 brokers 60 ms apart, 16 librdkafka producers whose transactions write six partitions, the writer isolated and killed; one run | Of 408 commits and 745 plain records none was lost, torn or doubled. Nine producers aborted once. The member stayed, and skipped and repeated nothing |
| One broker a side, applications that go on for 15 s behind a cut line; one run | `assign()` consumers, a pipeline, Streams' stores, a global table, a fenced instance and a shown offset were right |
| The first run with a standby broker killed as the promotion began; two runs | Of 1,071 and 1,434 commits none was lost, torn or doubled. But the report named no aborted transaction, where 8 and 7 were: the coordinators settled after the opening. Their notes now complete it (`Unjudged`); the case `lossless_without_a_coordinator` fails without that |
| A drill with two such failovers | Kafka logged an error for offsets that met their transaction's abort marker, and failed their batch. `EndingOffsets` now refuses them first |

## Left

- A degraded writer does not return while a coordinator has yet to settle, since transactions that are only in its shadow would never end. After a switchover, [its log does not cross](stale-shadows.md) until then.
- A dry run asks the coordinators what their shadows leave undecided (`ListUndecided`). If one is silent, it lists every transaction without a marker.
- Unheard members of share groups keep their whole session.
