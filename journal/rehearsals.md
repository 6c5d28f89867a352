# A rehearsal on a writable clone

## The problem

Auditors want applications shown running at the second site. With 0.3.1 that took `link delete`, a test on the standby and `link create --discard-differences`, with no protection meanwhile.

## Options

Only the chosen column was built. The rest were weighed by reading.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where it runs | A cluster of its own, with a process beside each broker | Renamed topics in the standby need names rewritten in every request, inside the brokers that hold the real copy |
| Who starts the nodes | `serve`, on each machine | If the broker did, one command would do. But the clone would share its cgroup, and `Alter` on the cluster would start processes |
| The bytes | Hard links of closed segments and their indexes; a copy of the segment with the cut | Copied indexes are up to 0.5% of the bytes, so the start would grow with them. Reflinks are not on ext4 |
| Keeping the clone off shared files | Recovery points, and `SharedSegments`, which stops the node before Kafka recovers or truncates a file with two links | Recovery points alone: a lost checkpoint, or a reassignment and an unclean election on the clone, would rewrite the standby's files |
| One consistent cut | The driver sends the stored point's pieces, and each broker judges by `Coverage.at` | Holding the real point still would cost protection. The coordinators' live offsets move on while logs are cloned |
| Aborts, offsets and share positions | Written into the files before any node starts | The Admin API would need rights on every group, and a gate to keep clients out meanwhile |
| Its record | An event in the history, and each node's folder | A state of the link would involve the flips |

Offsets are read before logs are cut, so a plain pipeline repeats work and skips none. The clone has no eligible leader replicas, since by reading Kafka would doubt each log's only replica.

## What was run

| Run | Result |
|---|---|
| `platform/rehearsal.py`: secured, 2 x 2, cut under an exactly-once pipeline; a crash, a deletion and a real failover | Each result once on the clone. The shared files' digests were unchanged |
| `platform/rehearsal_ends.py` | Expiry, the refusal for want of disk, the guard on shared segments, a broker's start with the clone in its log directory, `void` |
| `platform/rehearsal_of_java_groups.py`, also once on Kafka 4.3.2 | Classic, consumer and share groups resumed |
| A second model, from the manual alone | It worked. It found that `status` did not name a running rehearsal, that deleted topics vanished from the report, and three faults of wording. All are mended |
| `by-hand/large_rehearsal.py`: 12,000 partitions and 120 MB on three brokers, at a load average of 130 | `start` 6.2 s, `serve` 27.7 s, and 10.4 s more until librdkafka had every log's end |

## Does the start grow with the bytes stored?

It took 32 s with 120 MB and 50 s with 6 GB. We suspected that the clone recovers logs, or that active segments are copied. So `by-hand/large_rehearsal.py` now counts both.
Each row is one run with 12,000 partitions, on a machine of its own. The rows without counts are from an earlier build.

| Stored | `start` | `serve` | Until a client has every end | Copied | Read by the clone's nodes |
|---|---|---|---|---|---|
| 120 MB | 4.7 s | 16.9 s | 10.2 s | | |
| 6 GB | 13.6 s | 23.3 s | 12.8 s | | |
| 1.2 GB | 7.3 s | 13.5 s | 11.0 s | 0.0 MB | 89 MB |
| 12 GB | 14.7 s | 13.6 s | 10.8 s | 0.0 MB | 89 MB |

Both suspicions were wrong: ten times the bytes are neither copied nor read, and `serve` is flat. The synchronous link never degraded.

**`start` did double.** With 250 partitions, on a busy machine, it did not: 5.1 s with 125 MB and 4.3 s with 2.5 GB. The likely cause is that Kafka syncs each segment that is rolled, and the script
has written all its bytes in the minute before. That would grow with the unsynced bytes, which the kernel bounds, and not with those stored. It is not shown; a run with a `sync` before the start would tell. Nothing was changed.

## Left, in order

1. Never run: nodes on separate machines; a disk that fills during a rehearsal; SASL between brokers, which the clone's controller would then use; a tiered topic; a user other than root.
2. No test needs the pinned point. With it taken out, `rehearsal.py` passed its one run: a small clone is probably cut before the point moves. A test must hold one broker back between the rounds.
   The guard was not taken out, but its case requires the guard's own message.
3. A topic that is deleted and made again on the clone is counted from the old one's end in `written`.
4. The start rolls each busy copy. Like any roll, that leaves a producer snapshot with only each producer's last batch.
5. With the writer dead, a clone [lacks the last commits](bugs/rehearsal-lacks-the-last-commits.md).
6. On Kubernetes, `serve` must run in the broker's pod, and the ports need Services.
