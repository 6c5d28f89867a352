# A retry that Kafka has forgotten

## Problem

Seed 80003 of `chaos` stored three records twice, with no flip near. It happened between two unclean elections, so we first suspected
the [renumbering after a lost tail](sequence-gaps.md). But that partition had lost nothing: the replica with the longest log was elected both times.

| Time | Event |
|---|---|
| 0 s | Two batches of one producer are stored, at 954 and 1004, and neither is acknowledged before every replica is down |
| 16 s | The replicas load their producer state from a snapshot at the log's end |
| 26 s | The producer's retries are stored at 1123 to 1125 |

A snapshot holds only each producer's last batch, where memory holds five. So the first retry is no repeat to Kafka, but out of order, and the Java client
answers that by numbering its batches anew. The refusal is in no log; `ForgottenBatchIT` stages it with single requests. It takes a restart of every
replica that could lead, and two unanswered batches in one partition. Stock Kafka does the same, but P4 has no exception for a restart.

We had known of the snapshots, and kept the standby's newest one [out of use](flip-disk-work.md#producer-state) for this very reason. We also had a search for
late retries. It ran only on a promoted cluster and only below the cut, since we had taken the flip for the cause.

## Options

| Option | Verdict |
|---|---|
| Load from an older snapshot, and replay the rest | Slows every start, and a clean stop would need a replay too |
| Store five batches in the snapshot | Changes Kafka's own file, which must stay readable without the agent |
| Widen the search, and keep rewriting the answer | The batch may now lie above the high watermark, so we would have had to wait for replicas ourselves. It also finds the client by its thread, which fails in a transaction |
| Widen the search, and hand the batch to Kafka as one that it remembers | Chosen. One more hook. Kafka then waits for the replicas as for any repeat, and transactions are covered too |

The search runs back from the producer's last batch, on any linked topic. A match needs the same records, and in a transaction it must lie in the open one:
a producer that has aborted may send equal records on purpose. Each such batch costs its producer one more retry while the search runs.
