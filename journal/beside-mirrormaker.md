# Measuring beside MirrorMaker 2

## Problem

Four targets are ratios to MirrorMaker 2 or to stock Kafka. Our first MirrorMaker figures came from a busy machine, and
its CPU a GB fell threefold or more as the JVMs warmed. So a fair ratio needs one run, the same records and the same warmth.

## How `twinlog bench` compares

| Choice | Instead of | Why |
|---|---|---|
| A pair of clusters for each contender, warmed together and measured in turn | One pair, reused | Whoever went last would have the warmest brokers, and the stock pair must have no agent |
| Both mirrors read through the relay, which is not counted | MirrorMaker reading directly | The same path, and `--rtt-ms` delays both |
| Twinlog is held by pausing the link, MirrorMaker by freezing its process | Restarting either | No JVM's start is timed. It favours MirrorMaker, which keeps its connections while Twinlog aligns every partition again |
| Catch-up is set against MirrorMaker's better setting | One setting | The two differ little there, and neither always wins |

The first trial hung on a writer that had no link yet: one producer was refused sequence 0 for good, on a topic created
a moment before. It looks like a new leader that refused the first batch and took the second. The benchmark now waits
for leaders, and it has not recurred.

## The figures of release 0.1.0

The next three sections are of 0.1.0 too. One 32-core AMD EPYC virtual machine with 125 GB, data in memory, no delay
between the sites, steady windows of 4 s. Medians of three runs:

| | Twinlog | MirrorMaker | Batched | No mirror |
|---|---|---|---|---|
| Catch-up of 2 GB, MB/s | 1,910 | 790 | 770 | |
| Catch-up, CPU seconds a GB | 4.1 | 13.9 | 14.8 | |
| Cores at a steady 20 MB/s | 8.0 | 13.8 | 8.4 | 5.0 |
| Produce p99, ms | 47 | 31 | 40 | 32 |
| Lag to a reader on the standby, p50 / p99, ms | 25 / 51 | 14 / 46 | 149 / 219 | |
| The worst partition's p99, ms | 66 | 67 | 258 | |
| Records re-read by a group 1 s behind, once the mirror is level | 0 | 6,400 | 6,812 | |

| Ratio | The three runs | Target | |
|---|---|---|---|
| `catch_up_ratio` | 2.09, 2.42, 2.76 | 2.5 or more | Missed narrowly |
| `catch_up_cpu_ratio` | 0.41, 0.30, 0.27 | 0.45 | Met |
| `steady_cpu_ratio`, at about the same lag | 0.35, 0.34, 0.35 | 0.5 | Met |
| `steady_cpu_ratio_batched`, at four times Twinlog's lag | 0.85, 0.88, 0.98 | 0.5 | Missed |
| `produce_p99_ratio` | 1.06, 1.50, 1.22 | 1.1 | Missed |

## Catch-up

All runs were on one otherwise idle 32-core machine, with the data in `/dev/shm`.

With a backlog of 1.2 GB the ratio was 1.56, 2.50 and 1.92. The first record took 170 to 310 ms of a catch-up of 0.6 to
1.5 s, against 90 to 200 ms for MirrorMaker. In the worst run, the first on a fresh machine, the system time of
Twinlog's standby was more than twice that of the others.

On a short line a feed has one fetch in flight, so the writer and the standby take turns. We guessed that this was the
limit, and tried one more in flight during a backlog. The two commits ran in turn, with two catch-ups of 2 GB in each run:

| | One in flight | One more |
|---|---|---|
| Twinlog, MB/s | 1,050 and 1,212; 2,112 and 1,712; 2,205 and 2,250 | 2,053 and 2,122; 2,215 and 2,034; 2,155 and 1,857 |
| `catch_up_ratio` | 2.09, 2.42, 2.76 | 2.68, 2.84, 2.56 |
| `catch_up_cpu_ratio` | 0.41, 0.30, 0.27 | 0.26, 0.27, 0.28 |

The second column meets the target three times of three, but its median lies inside the first's range, and the first's
worst run was one in which the host took CPU away and MirrorMaker was as much slower. The fastest catch-ups were without
the change. So we took it out again.

What remains is the start, about a fifth of the time, and probably the standby's own replication: in the part of the run
with the catch-ups its six stock fetcher threads used 8.6 CPU seconds, and the nine feeds 6. We tried neither a quicker
start nor more fetchers, which would help MirrorMaker too.

## Steady traffic

CPU seconds by thread over the minute of steady rounds, of which each pair has traffic for 15 s. Ranges of three runs:

| Threads | Stock writer | Twinlog's writer | Twinlog's standby |
|---|---|---|---|
| Kafka's network and request threads | 52-53 | 59-61 | 21-24 |
| Replica fetchers | 13-15 | 14-15 | 6-7 |
| Feeds | | | 10 |
| JIT compilers | 4-6 | 9-10 | 12 |

Most of what Twinlog adds is the standby replicating the writer's small batches as they are. Batched MirrorMaker makes
larger ones, and so costs only a little more than Twinlog in all, at four times the lag. A slower beat than 20 ms should
trade lag for CPU in the same way; we did not try it.

`produce_p99_ratio` was 1.06, 1.50 and 1.22 after 30 s of steady warm-up, and 1.20 to 2.12 in the six runs with 3 s.
Twinlog's writer compiles about twice as much as stock Kafka's in these rounds, and its first round always had the worst
median (15 to 25 ms, then 10 to 12, against stock's 8 to 12). So part of the miss is warm-up. How much is not known: that
needs runs of many minutes.

## After a failover

Twinlog's groups re-read nothing in all nine runs. With MirrorMaker they re-read 900 to 4,700 records when level with the
writer, 2,200 to 7,300 when 1 s behind, and 4,900 to 23,100 when 5 s behind. Nothing was skipped. Traffic had stopped and
the offsets had settled first, which is the best case for both.

Not measured: a delay between the sites, TLS, real disks, transactions, and several MirrorMaker workers.

## Longer runs, which did not finish

The benchmark now deletes each step's records once they are checked, which [frees less than we thought](#deleting-records-frees-no-space), and has a fifth pair, Twinlog at 150 ms between
requests, to compare at equal lag. Three runs of five pairs with a 5 GB backlog all ended without a word during the
catch-ups, on a machine with 125 GB. Memory is the likely cause, but we did not see it. So the default is four pairs and 2 GB.

One cold, secured trial of five pairs on a busy machine (60 partitions, 2 MB/s, 2 s windows, 100 MB of backlog) gave 0.62
for the steady CPU of both batched settings, 0.98 and 1.19 for the other two steady ratios, and 1.03 for catch-up.

Two runs at 2 million records of 100 bytes a second (120 partitions, 60 ms, a busy machine) copied every record. Lag was 53
and 58 ms at p50, and 246 and 575 ms at the worst partition's p99. In the first the producers were up to 4.5 s late.

## Did the new fetch path slow catch-up?

One run on a busy machine gave a `catch_up_ratio` of 1.50, after the changes in [lanes](lanes.md) and
[twin leaders](twin-leaders.md). So 0.1.0 and 0.2.0 (at "Give the benchmark defaults that fit, and record its runs") ran in
turn on an idle machine of the kind above, each with its own benchmark, `--rounds 1` and a backlog of 2 GB.

| | 0.1.0, `--warm-up 3 --seconds 1` | 0.2.0, `--steps steady,lag,catch_up --warm-up 15 --seconds 8` |
|---|---|---|
| Twinlog, MB/s | 866, 1,975, 2,439 | 2,209, 2,236, 1,624 |
| Until its first record, ms | 391, 229, 201 | 119, 109, 122 |
| MirrorMaker's better setting, MB/s | 455, 686, 770 | 677, 775, 705 |
| `catch_up_ratio` | 1.90, 2.88, 3.17 | 3.26, 2.89, 2.30 |
| `catch_up_cpu_ratio` | 0.39, 0.26, 0.25 | 0.25, 0.26, 0.28 |
| `steady_cpu_ratio` | 0.38, 0.54, 0.38 | 0.23, 0.21, 0.22 |
| `steady_cpu_ratio_batched` | 1.15, 0.84, 1.06 | 0.67, 0.70, 0.66 |
| `produce_p99_ratio` | 0.63, 1.87, 1.83 | 1.43, 1.23, 1.16 |

No slowdown shows: the medians are 2.88 and 2.89. A small one could hide in this spread, and 0.2.0 was warmer, though both
had three catch-ups of 1 GB first. The steady rows of 0.1.0 come from cold windows of 1 s, so they measure no gain.

## Against the baseline, with longer windows

The [baseline](baseline.md) and aaebd12 ran in turn, each with its own benchmark: 45 s of warm-up, two steady windows of 15 s, two catch-ups of 1.5 GB
and a failover. The newer benchmark also warms its readers, and reads every copy between steps. The ratios are in
[the figures of 0.2](figures-0.2.md#beside-mirrormaker-2). The host took much CPU away from the baseline's first run.

| Twinlog, by run | Baseline | aaebd12 |
|---|---|---|
| The standby's steady cores | 2.94, 2.56; 2.37, 2.18; 2.48, 2.48 | 1.53, 1.45; 1.43, 1.36; 1.31, 1.14 |
| The writer's, over stock Kafka's | 0.55, 0.57; 0.66, 0.40; 0.75, 0.74 | 0.76, 0.53; 0.50, 0.47; 0.45, 0.35 |
| Produce p99, ms | 100, 43; 33, 34; 38, 36 | 33, 32; 31, 30; 32, 29 |
| Stock Kafka's | 35, 47; 29, 30; 30, 30 | 28, 30; 29, 29; 28, 29 |
| Lag p99, and the worst partition's, ms | 50, 74; 46, 73; 46, 67 | 35, 54; 34, 51; 35, 53 |
| Catch-up, MB/s | 1,062, 1,033; 1,434, 1,879; 1,449, 2,072 | 1,699, 1,405; 1,610, 2,027; 1,626, 2,118 |
| Until its first record, ms | 187 to 286 | 89 to 116 |

- **The miss in produce p99 looks like warm-up.** With 15 s of it the ratio was 1.16 to 1.43, and with 45 s it is 1.06 to 1.11. The second window of aaebd12 was the better one in each run.
- **Steady CPU against batched MirrorMaker fell from 1.06 to 0.62, and still misses 0.5.** Of the 1.9 cores that Twinlog adds, about 1.3 are the standby's, which
  replicates on every 20 ms beat. Two designs went at that: [cheaper follower fetches](twin-leaders.md), which is in these figures, and a 150 ms beat, which has only
  the cold trial above. The profile by thread is that of 0.1.0. A beat between the two came [later](#a-40-ms-beat).
- **Catch-up missed 2.5 in all three runs,** and is no faster than the baseline's beyond the noise. The earlier 2.89 came from a backlog of 2 GB and a MirrorMaker that
  ran at 680 to 780 MB/s; here it reached 880. [Later runs](backlogs.md) timed 8 GB, and met the target.
- Twinlog's groups re-read and skipped nothing in all six runs. MirrorMaker's re-read 600 to 9,200 records.

## Deleting records frees no space

The newer benchmark left 21 to 22 GB of memory free, and the baseline's, which deletes nothing, 27 to 32. Kafka's code explains it: after
`deleteRecords` it removes a segment only once there is a later one, and hardly any partition here fills its first. So a run needs room for all that it sends, which is
probably what ended the five-pair runs. Lowering `retention.ms` for a moment would roll and remove the last segment too; that is not built.

## A 40 ms beat

Commits 0310242 (20 ms) and 0aa8ca2 (40 ms) ran in turn on an idle 32-core machine, with the commands for
[commits](figures-0.2.md#commits) and for [small records](figures-0.2.md#two-million-small-records-a-second).

| | 20 ms | 40 ms |
|---|---|---|
| The standby's steady cores | 1.79, 1.40, 1.48 | 1.16, 1.05, 1.13 |
| `steady_cpu_ratio_batched` | 0.75, 0.68, 0.76 | 0.53, 0.52, 0.57 |
| `produce_p99_ratio` | 1.33, 1.11, 0.99 | 1.18, 1.01, 1.19 |
| Growth of commit p99, ms | 6.2, 5.5, 4.0 | 0.4, 5.1, 9.6 |
| Lag p50 at 2 million records a second, ms | 66, 63, 66 | 79, 79, 80 |
| Its p99 | 205, 120, 208 | 145, 144, 161 |
| The worst partition's p99 | 272, 145, 277 | 176, 171, 259 |

The slower beat saves a quarter of the standby's CPU, still misses 0.5, and adds 13 ms to the median lag. So the default stays 20 ms.
Both miss the lag target at that rate, and their tails overlap.

One more run, at 99a9d41, had 247 ms and counted each thread's time. No part of mirroring was near its limit: the three feeds used 0.44 cores together, and the
whole standby 3.3. No collector pause was over 24 ms. The benchmark's own producers and readers used 13.8 cores and the writer 7.7, and 8 were idle on average. Still, the
busy threads waited for a core for 30 to 80% as long as they ran, and the writer's own produce p99 was 235 ms. So the tail looks like bursts that fill the shared
machine. Separate machines would show whether that is all of it.

## The producers could not send 2 million records a second

Six runs with eight producers gave a worst partition's p99 of 120 to 344 ms. They do not count: produce p99 was 3.3 to 5.7 s, so the rate was not
delivered. A request holds one batch of a partition, and by our arithmetic the hottest needed more requests than a connection gets answered.
Sixteen producers with batches of 64 KiB keep within half a second. Each lag figure now comes with the produce p99 of the same window.
