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

On a machine of its own, the whole start took 32 s with 120 MB and 50 s with 6 GB, once each, and a synchronous link under 50 records a second never degraded.
So it did grow. The likely cause is a step: with 120 MB no segment is large enough to be rolled, and with 6 GB all 12,000 are. No third size was run, so **that it is flat beyond there is not shown.**

## Left, in order

1. Never run: nodes on separate machines; a disk that fills during a rehearsal; SASL between brokers, which the clone's controller would then use; a tiered topic; a user other than root.
2. No test needs the pinned point. With it taken out, `rehearsal.py` passed its one run: a small clone is probably cut before the point moves. A test must hold one broker back between the rounds.
   The guard was not taken out, but its case requires the guard's own message.
3. A topic that is deleted and made again on the clone is counted from the old one's end in `written`.
4. The start rolls each busy copy. Like any roll, that leaves a producer snapshot with only each producer's last batch.
5. A clone can serve from a truncated segment for up to 3 s before it is `void`.
6. On Kubernetes, `serve` must run in the broker's pod, and the ports need Services.
