# The figures of release 0.3

As its manual gave them. All are of asynchronous links, on virtual machines with AMD EPYC cores and 60 ms between the sites. The targets are that release's.

## 0.3.1 against 0.3.0

The drill's `reference` profile with four switchovers and a late failover, seed 7, on 32 cores: 0.3.0 and commit ba5d160c in turn, three runs each. Each figure is the
worst of its run, and flip times include the command's start. The other sections' figures are 0.3.0's, and were not measured again.

| Figure | 0.3.0 | 0.3.1 |
|---|---|---|
| `switchover_write_gap_s` | 0.41, 0.39, 0.41 | 0.58, 0.61, 0.57 |
| `switchover_s` | 2.18, 1.79, 1.93 | 2.13, 2.06, 2.12 |
| `failover_late_s` | 4.30, 4.21, 1.91 | 4.45, 1.21, 4.38 |
| `rejoin_s` | 5.0, 7.1, 4.6 | 3.7, 3.5, 3.1 |
| `recovery_point_age_ms` | 182, 191, 171 | 178, 169, 164 |

A switchover pauses writes about 0.2 s longer. It tries its cuts first, and its new writer asks for a lease only once it has opened. Why some failovers of both releases take over twice as long was not traced.

## Flips at full size

One run of the drill's `kestrel` profile at 100 MB/s and 20,000 records a second, at commit ed0e81e. It has 2 x 48 brokers of four cores,
12,000 partitions, 20,000 producers, 3,000 groups and 500 open transactions. Clients have default settings and are 2 ms from both clusters.
P1 to P6 and every other rule held over 13.9 million records.

Flip time here includes transactional producers, who hold a transaction for up to 2 s, and 0.4 to 1.4 s for the command's start. In the targets, p is stock Kafka's
produce p99 at the same load. That was not measured; with Twinlog it was 0.49 s.

| Figure | Measured | Target | |
|---|---|---|---|
| Three switchovers, `switchover_s` | 9.0, 7.8, 13.2 s | 1 s + p | Missed |
| Their last partition's first write | 4.6, 6.0, 7.3 s | | |
| `switchover_write_gap_s` | 2.95 s | 0.5 s + p | Missed |
| Failover once the lease has run out, `failover_late_s` | 6.5 s | 1 s + p | Missed |
| Acknowledged records that it lost | 5,752 | | |
| A transactional producer's longest wait, `commit_wait_s` | 9.9 s | 2 s + p | Missed |
| `rejoin_s` | 35.8 s | The backlog at the line's rate, plus 3 s | Missed |
| `metadata_requests_per_client` | 10 | 30 | Met |
| The worst partition's p99, `lag_ms` | 9,338 | 60 + p | Missed |
| `recovery_point_age_ms`, p99 | 7,422 | 150 + 2 p | Missed |

**After a switchover, lag and the point's age are worse than in release 0.2.1.** On the same machines, one run each, the age was 0.7 to 1.9 s in both before the switchover.
In 0.2.1 it was back under 2 s by the third look afterwards, and here it was still 2 to 8 s at all eight. A failover in that time loses more. The cause is not known; the
[journal](separate-machines-0.3.md#side-by-side-with-021) has the figures.

## A dead region, with no operator

One producer's write gap on 2 x 3 brokers of an idle 32-core machine, with `--auto-failover`. Three runs at commit a8e8ac7. It was not measured at full size.

```sh
java -cp 'dist/target/twinlog/lib/*:dist/target/twinlog/kafka/*' bench/Outages.java
```

| Lease | Floor, ms | Measured | Target | |
|---|---|---|---|---|
| 4 s | 4,200 | 4,137, 4,304, 4,268 | The floor + 300 | Met |
| 2 s | 2,200 | 2,365, 2,278, 2,347 | The floor + 300 | Met |

The floor counts from the last renewal, which comes up to 500 ms before the death. What a 2 s lease costs a healthy writer was not measured.

## Mirroring

2 x 3 brokers with their logs in memory, on 10 to 12 cores of an otherwise idle machine. One broker leads all 250 partitions. Three runs at commit b42ee20; the
[journal](feed-costs.md) has the method. The CPU floors are loops without Kafka.

| Figure | Floor | Measured | Target | |
|---|---|---|---|---|
| Lag at 1 MB/s, p50 / p99, ms | 31 | 34 to 35 / 42 to 46 | The floor + 10 / + 30 | Met |
| Lag at 8 MB/s | 31 | 37 to 41 / 45 to 61 | The same | Met in two runs of three |
| Lag at 42 MB/s | 31 | 57 to 66 / 79 to 110 | The same | Missed |
| The standby at 42 MB/s, CPU s/GB | 9.2 | 35, 37, 35 | 3 times the floor | Missed |
| Serving a backlog of 170 B batches, CPU s/GB | 0.53 | 2.4, 3.8, 3.6 | 3 times the floor | Missed |
| Receiving a backlog of 65 KB batches, CPU s/GB | 1.07 | 1.22, 1.51, 1.38 | 3 times the floor | Met |
| An idle partition on the writer, beside traffic, µs/s | 0 | About 70 | 20 | Missed; later changes are not timed |

The low lag of light traffic costs up to half a core for three standby brokers together.

An idle broker used 61 ms/s in the standby's workers, request threads and group threads, and 103 ms/s on the writer. That is [one run](point-age-and-idle-cost.md) on an overloaded
machine, and does not show the target of 1.5 times stock Kafka. A group's commit reached the standby after 408 to 456 ms at the median there, where the target is 80.
