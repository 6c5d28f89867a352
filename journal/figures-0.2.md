# The figures of release 0.2

The targets here are that release's, and its flip times leave out transactional producers. [The performance page](../docs/performance.md) has the current ones.

## Flips at full size

Each column is one run of a [drill](../docs/contributing/drill.md) on 2 x 48 brokers with a 60 ms round trip, 20,000 producers, 3,000 groups and 500 open
transactions. Times are from the clients' own records. The machines are virtual, with four AMD EPYC cores a broker and 16 x 8 for the
clients. Their cores differ in speed by up to two times, and their network runs through tunnels.

| | Target | `kestrel` at 800 MB/s | `kestrel` | `kestrel-stock` | 50,000 partitions in 50 topics |
|---|---|---|---|---|---|
| Commit | | eb60a01 | eb60a01 | 659fd43 | 7b18df0 |
| Asked / delivered, MB/s | 2,000 | 800 / 814 | 2,000 / 1,564 | 2 / 1.5 | 100 / 100 |
| `switchover_s` | 5 | 2.9 | Refused: 30 s behind | | 5.2 |
| `switchover_write_gap_s` | 2 | 2.3 | | | 3.2 |
| `failover_s` | 8 | 8.8 | 63.9 | 18.5 | |
| The median partition's first write after it, s | | 4.1 | 8.9 | 4.3 | |
| `commit_wait_s` | | 8.5 | 16.4 | 60.8 | |
| `rejoin_s` | 60 | 91, after 60 s away | | 11, after 33 s away | |
| `metadata_requests_per_client` | 30 | 10 | 59 | 13 | 18 |
| `lag_ms` | 110 | 3,645 | 61,505 | 5,689 | |
| `recovery_point_age_ms` | 500 | 1,036 | 4,837 | 914 | |
| Produce / commit p99, ms | | 237 / 869 | 3,723 / 7,377 | 1,599 / 1,686 | |
| CPU, writer / standby | | 58% / 36% | 45% / 35% | 55% / 14% | 52% / 30% |
| P1 to P6 | | Held | Held | Held | Broken later in the run, [since mended](leaderless-markers.md) |
| Other rules that failed | | One producer had not committed when the load ended | Rate; readers overtaken by retention; one log error | Rate; one log error | |

- **The full rate is beyond these machines' network.** Stock Kafka with no mirror delivered 94% of it there, with a produce p99 of 2.4 s.
  Whether Twinlog holds 2 GB/s on a network that can is not known.
- The first run ended with a second switchover, 10 s after a broker of the standby was killed and while it restarted. That took 15.0 s, with
  an 8.0 s write gap. The run's lag, point age and latencies include the seconds after the rejoin.
- In `kestrel-stock` every producer and group is a stock client, and the failover follows 12 elections in every partition. The clients'
  machines were 70 to 88% busy, and each broker of the writer had 11,000 connections.
- `lag_ms` is the worst partition's p99 at a stock consumer. On these machines a consumer of a stock cluster's own records was up to 1.3 s behind.

![Clients' traffic through the three flips of the first run](traffic.svg)

| Phase of the first run | ms |
|---|---|
| Switchover | Command's start and checks 417, drain 518, fence 12, final point 225, catch-up 267, cut 214, settle 99, open 219, between 182 |
| Failover | Command's start and checks 344, seal 64, lease wait 3,416 (cut 669 and settle 76 within it), open 120 |
| Rejoin | Epochs 283, transactions 1,362, topics 308, partitions 26,548, catching up 61,414 |

To repeat a run, start each node with `bench/node` and follow [the steps for separate machines](../docs/contributing/separate-machines.md). The first
column's profile is:

```
base = kestrel
rate_mb_s = 800
records_per_s = 160,000
retention_s = 600
steady_s = 25
```

## Why targets are missed

| Figure | Where the time goes | Designs tried |
|---|---|---|
| `switchover_write_gap_s` | The phases from the fence to the open take 1.2 s, and up to 0.5 s is the wait for the next probe. The rest is clients' metadata and new connections | [Redirecting at the open or at the handover](moving-clients.md#crossing-before-the-link-opens); [the epoch jump at once or later](switchover-time.md#against-the-baseline-and-a-head-start-for-clients) |
| `failover_s` | The link opens at 3.9 s, of which 3.4 s is the lease. The rest is a few producers that [keep dialling 48 dead brokers](../docs/clients.md#settings-for-a-silent-region). That is reproduced without Twinlog, and inferred for these runs | [Three client settings](many-dead-brokers.md#options); [running or repeating a write that waited](moving-clients.md#a-write-whose-client-had-left) |
| `rejoin_s` | The backlog crosses at 1.3 GB/s or more. The target [takes 1.6 GB/s](scale.md#the-rejoin-at-full-size), which is more than this network ever carried for the pair | [Leaders that stay or go home](twin-leaders.md#wrong-guesses); [saving suffixes singly or together](flip-disk-work.md#saving-suffixes) |
| `lag_ms` | A stock cluster's own consumer is 1.3 s behind on these machines, and the figure includes the rejoin's end. Machines with time to spare [meet the target](#over-a-long-line) | [One fetch in flight or a stream](streamed-fetch.md); [any leader or the twin](twin-leaders.md) |
| `recovery_point_age_ms` | A point needs a commit's last marker, and the writer's own commit p99 was 869 ms. At 2 x 10 the age is 458 to 504 ms | [Rounds with a hold, or finding the cut on the standby](points-without-a-hold.md) |
| `unclean_converge_s` | 12 s until the standby's leaders have truncated, on an overloaded machine; the rest is the restart of the killed brokers | [A checkpoint for each truncation or none](flip-disk-work.md#the-recovery-checkpoint); [producer snapshots](flip-disk-work.md#producer-state) |
| `lag_ms` at 2 million records a second, or beside a first copy | See [below](#two-million-small-records-a-second) | [A beat of 20 or 40 ms](beside-mirrormaker.md#a-40-ms-beat); [three ways to move a backlog](backlogs.md) |
| 50,000 small topics | About twenty passes over all partitions on the two drivers, of 30 to 100 ms each | [Three rounds of removing such passes](switchover-time.md#50000-topics) |

The full-size runs have phase times and CPU by thread, but no samples of stacks, since [taking them](scale.md#wrong-guesses) distorted the run.

## Growth with brokers and partitions

The same machines, in steady running, one run each. At 2 x 10 the load is a fifth of the first column above, so each broker has the same share.

| Brokers | Partitions | MB/s | Switchover, s | Failover, s | Rejoin, s | A standby broker's CPU | Its threads | Its open files | The standby's connections to the writer | `status`, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 x 10 | 2,496 | 167 | 2.8 | 4.8 | 42 | 40% | 169 | 1,385 | 10 to 28 | 0.4 to 0.6 |
| 2 x 48 | 12,000 | 800 | 2.9 | 8.8 | 91 | 36% | 144 | 1,328 | 76 | 0.5 |
| 2 x 48 | 50,000 | 100 | 5.2 | | | 30% | 183 | 3,963 | 52 | 0.7 |

The first row is commit 64dff86. The broker that drives the link used 32% of its CPU in the second row, and the writer's 67% against a median of 58%.
With no load, a switchover of 50,000 one-partition topics on 2 x 8 brokers of one machine takes 2.4 times as long as one of 12,000 partitions, where the target is 2.

## The line between the sites

2 x 10 brokers at 167 MB/s with a 60 ms round trip, commit d1f8b4b, 25 s each after a minute's warm-up. Packets were up to 60,000 bytes, so
fewer were lost than on an ordinary network.

| | Plain | TLS | TLS and 0.1% loss |
|---|---|---|---|
| `lag_ms` | 694 | 1,184 | 507 |
| `recovery_point_age_ms` | 504 | 485 | 458 |
| The standby's CPU | 39% | 43% | 43% |

Not measured on separate machines: an unclean election at full size, a silent region at full size, and 50,000 partitions in small topics under load.

## Full size on one machine

`./twinlog drill --profile NAME --seed 1` on one 32-core AMD EPYC virtual machine, one run each: 2 x 10 brokers, 12,000 partitions, all of Kestrel's
clients, and 10,000 records a second at 4 MB/s. P1 to P6 held in all four.

| | Target | `kestrel-local` | `kestrel-crash` | `kestrel-unclean` | `kestrel-epochs`, changed |
|---|---|---|---|---|---|
| Agent of commit | | 03ee2e0 | 8b0d6f9 | 69dfbd9 | 408c238 |
| `switchover_s` | 5 | 14.5, 15.6, 10.5 | 26.1 | | 17.1 |
| `switchover_write_gap_s` | 2 | 7.4 | 5.0 | | 6.7 |
| `failover_s` | 8 | 5.7 | 21.9 | | 7.0 |
| `rejoin_s`, after 60 s away | 60 | 43.6 | 47.9 | | |
| `metadata_requests_per_client` | 30 | 12 | 26 | | 13 |
| `unclean_converge_s` | 10 | | | 90.5 | |
| `lag_ms` | 110 | 15,646 | 11,616 | 49,610 | 29,638 |
| `recovery_point_age_ms` | 500 | 18,989 | 22,938 | 45,744 | 36,667 |
| Other rules that failed | | None | None | 147 fatal errors | 71 fatal errors; one log error |

- **The machine is overloaded,** with 200 to 300 runnable threads. One stock cluster with these clients fills 25 of its cores [at any rate](scale.md#the-run-on-one-machine).
  Kafka's fetch handling and followers take two thirds of a broker's Java samples. Twinlog's own code has 7% on the writer and 25% on the standby.
- Another seed of `kestrel-crash` was far slower, and [failed twice](lanes.md#a-shadow-on-a-slow-lane). At 9e3f15b its switchover took 63.5 s with a write gap of 51.3 s, its failover 31.9 s and its rejoin 124 s.
- The standby's leaders had truncated 12 s after the unclean election. The figure also waits for seven killed brokers to restart, and for a new record to cross.
- The fatal errors that we looked at were transactions that passed their 60 s timeout while the writer restarted or elected.
- With `steps = failover-silent` and `steady_s = 15`, at 1a72062, `failover_silent_s` was 24.6 s (target 25) and the last commit came at 56.5 s. That run
  [failed one rule](scale.md#the-run-on-one-machine) before its fault, so it does not count as meeting the target.
- The last column ran `switchover, elections, failover`, with the followers' fetches slowed to one in 50 ms.
- Under this load, `quarantine export` of 13,908 records in thousands of ranges took about a minute, and `verify` passed in the first three runs.

## Against the baseline

Commit a415ce0 and the [baseline](baseline.md) ran this profile in turn, three times each, on one 32-core AMD EPYC virtual machine.
The drill kept it about 90% busy, so the times compare the two commits and say nothing about the targets. Every promise held in all six runs.

```
base = kestrel-local
brokers = 5
partitions = 6,000
producers = 2,000
stock_producers = 50
groups = 400
stock_groups = 50
open_transactions = 50
rate_mb_s = 2
records_per_s = 2,000
warmup_s = 20
steady_s = 15
settle_s = 2
steps = switchover, switchover, failover
```

```sh
TWINLOG_OPTS=-Xmx12g ./twinlog drill --profile ./my.profile --seed 1      # in a checkout of each commit
```

| | Baseline | a415ce0 | |
|---|---|---|---|
| `switchover_s` | 11.6, 10.7, 12.1 | 9.8, 8.9, 10.9 | 16% less at the median; the ranges overlap |
| `switchover_write_gap_s` | 5.3, 5.7, 7.9 | 6.1, 4.9, 5.2 | No clear gain |
| `failover_s` | 6.9, 6.8, 7.8 | 6.4, 6.7, 7.1 | No clear gain |
| The median partition's first write after it, s | 5.6, 5.5, 5.6 | 4.2, 4.2, 4.2 | Better |
| `recovery_point_age_ms` | 9,150, 8,372, 7,139 | 2,851, 2,431, 2,826 | A third |
| `lag_ms` | 1,759, 1,079, 1,118 | 3,645, 3,008, 2,568 | Worse |
| `lag_ms` with no flip and one load process, in other runs at 4ad68db | 963, 568, 561 | 429, 473, 270 | Better |
| `metadata_requests_per_client` | 7, 6, 6 | 10, 9, 9 | Worse |
| `rejoin_s`, 10 s away, in other runs at 03ee2e0 | Over 120 twice; one run's result lost | 23.5, 18.9, 19.9 | Better |

Each commit ran its own drill, and the newer one spreads its clients over three processes. The journal has what else differs.

## Beside MirrorMaker 2

`twinlog bench` starts four pairs of clusters (3 brokers each, replication factor 3) and gives each the same records:
600 Zipf partitions, JSON of 0.5 to 9.5 KB, lz4. The pairs warm up together and are measured in turn. It then compares
every record of every copy with the writer's, kills the writers, and looks at where the groups would go on.

MirrorMaker 2 is 4.3.2 with 12 tasks, tuned for low lag (`linger.ms=5`) or batched (100 ms). CPU is that of all brokers,
controllers, the MirrorMaker worker and the witness. Both mirrors read through the sandbox's relay, which is not counted.
Megabytes are before compression.

```sh
mvn -Dquick -f bench/mirrormaker package                             # MirrorMaker's jars
TWINLOG_OPTS=-Xmx10g ./twinlog bench --steps steady,lag,catch_up,failover --warm-up 45 --seconds 15 --rounds 2 \
  --backlog-mb 1500 --dir /dev/shm/b
```

That takes seven minutes and about 105 GB of memory. Longer runs, the defaults included, need a `--dir` on a disk. Commit aaebd12, on one
otherwise idle 32-core AMD EPYC virtual machine with 125 GB, no delay between the sites. Medians over all rounds of three runs:

| | Twinlog | MirrorMaker | Batched | No mirror |
|---|---|---|---|---|
| Cores at a steady 20 MB/s | 6.4 | 13.3 | 7.4 | 4.5 |
| Produce p99, ms | 31 | 29 | 30 | 29 |
| Lag to a reader on the standby, p50 / p99, ms | 19 / 35 | 12 / 36 | 148 / 221 | |
| The worst partition's p99, ms | 53 | 53 | 392 | |
| Records re-read after a failover by a group 1 s behind, once the mirror is level | 0 | 4,024 | 4,397 | |

| Ratio | The three runs | Target | | The [baseline](baseline.md), in turn |
|---|---|---|---|---|
| `steady_cpu_ratio`, at about the same lag | 0.23, 0.21, 0.17 | 0.5 | Met | 0.34, 0.31, 0.36 |
| `steady_cpu_ratio_batched`, at six times Twinlog's p99 lag | 0.70, 0.62, 0.53 | 0.5 | Missed | 1.06, 1.03, 1.13 |
| `produce_p99_ratio` | 1.11, 1.06, 1.07 | 1.1 | Met in two runs of three | 1.74, 1.14, 1.25 |

The [journal](beside-mirrormaker.md) has the other runs, and where the CPU goes. The rest of this section is three runs each on
machines of the same kind, unless it says otherwise.

### Catch-up

```sh
TWINLOG_OPTS=-Xmx10g ./twinlog bench --contenders twinlog,mm2 --steps catch_up --warm-up 3 --rounds 1 --backlog-mb 8000 --dir /dev/shm/b
```

| Agent of commit 176cba9 | Target | 8 GB | 1.5 GB, two rounds a run |
|---|---|---|---|
| Twinlog, MB/s | | 3,236, 3,197, 3,184 | 2,172, 2,216, 2,198 |
| MirrorMaker, MB/s | | 871, 846, 872 | 768, 776, 790 |
| `catch_up_ratio` | 2.5 or more | 3.72, 3.78, 3.65 | 2.83, 2.85, 2.78 |
| `catch_up_cpu_ratio` | 0.45 | 0.24, 0.21, 0.23 | 0.29, 0.28, 0.28 |

Both targets are met here, but **the set-up matters**. The machine's free memory had been written once, by filling `/dev/shm` and emptying it.
Without that, half of the runs on a fresh virtual machine were half as fast, and the four-pair run above gave ratios of 2.20, 2.13 and 2.17 for 1.5 GB.
Batched MirrorMaker, which was 4% faster there, did not run here. The first record takes 0.1 s, and the standby's own followers finish last.

### Commits

40 stock producers each commit five transactions a second, of three records, beside the steady 20 MB/s.

```sh
TWINLOG_OPTS=-Xmx10g ./twinlog bench --contenders stock,twinlog,mm2_batched --steps steady,commit --warm-up 36 --seconds 10 --rounds 1 --dir /dev/shm/b
```

| Commit 0310242, p99 in ms | No mirror | Twinlog | Growth (target 25) |
|---|---|---|---|
| The commit | 20.9, 16.9, 19.0 | 27.2, 22.4, 23.0 | 6.2, 5.5, 4.0 |
| The whole transaction | 80, 72, 78 | 94, 79, 84 | 13.8, 7.1, 6.0 |

With their shorter warm-up and windows, these runs gave a `produce_p99_ratio` of 1.33, 1.11 and 0.99, and a `steady_cpu_ratio_batched` of 0.75, 0.68 and 0.76.
A `mirror.interval.ms` of 40 lowers the latter to 0.53, 0.52 and 0.57.

### Two million small records a second

```sh
TWINLOG_OPTS=-Xmx24g ./twinlog bench --contenders twinlog --steps lag --record-bytes 100 --rate-mb 200 --partitions 120 --rtt-ms 60 \
  --warm-up 12 --seconds 10 --dir /dev/shm/b
```

At commit 0310242 this **misses the lag target** of 110 ms. The worst partition's p99 was 272, 145 and 277 ms, and p50 over all records 66, 63 and 66.
The writer took the rate, with a produce p99 of 399 to 435 ms, and every record was copied. The feeds use under half a core, while the benchmark's own
clients take 14, and all threads [wait for a core](beside-mirrormaker.md#a-40-ms-beat) in bursts.

### Over a long line

Twinlog alone, with a 60 ms round trip, on one 8-core machine: 120 partitions, 2 MB/s, and a backlog of 3 GB, which fills
the cores. Three runs each, in turn.

```sh
./twinlog bench --contenders twinlog --steps steady,lag,catch_up --rtt-ms 60 --partitions 120 --rate-mb 2 \
  --warm-up 30 --seconds 15 --rounds 1 --backlog-mb 3000       # and with --secured
```

| | Plain | TLS, logins and ACLs |
|---|---|---|
| Lag p99, ms | 53, 53, 53 | 52, 52, 51 |
| The worst partition's p99, ms (target 110) | 58, 76, 77 | 83, 69, 89 |
| Catch-up, MB/s | 861, 1,024, 969 | 814, 768, 884 |
| Until its first record, ms | 526, 508, 499 | 844, 888, 877 |
| Catch-up, CPU seconds a GB | 5.6, 4.8, 4.9 | 6.7, 7.7, 6.6 |

A first copy starves no other partition, but misses the lag target while it lasts. With 6 GB there (`--steps lag,first_copy --backlog-mb 6000`),
p50 rose from 42 to 51 ms, and the worst partition's p99 from 62, 63 and 68 ms to 730, 685 and 691. With 5 GB on 32 cores (agent of 1a72062,
`--warm-up 6 --seconds 7`), that p99 rose from 73, 77 and 69 ms to 188, 971 and 202. Records [wait behind the backlog](backlogs.md)
in the standby's own replication.
