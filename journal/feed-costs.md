# Four costs of the feed

Steady mirroring cost 5.6 times its floor, serving small batches 20 times, and light traffic waited 10 ms for a beat.

## Method

c9cfb30 against b42ee20, which adds only these four changes. Three runs each in turn, on 32 otherwise idle AMD EPYC cores, with 2 x 3 real
brokers, logs in memory and a 60 ms round trip. One broker leads all 250 partitions. Every replica was compared with the writer's log.

The four were built together, and each has a workload that the others hardly touch. Three workloads ran side by side on 10 to 12 cores each. So a row
is one change alone by its thread and workload, and not by its commit. The floors are loops without Kafka, from an earlier run on the same kind of machine.

| Step | Floor | Before | After | Change, and the cause of what remains |
|---|---|---|---|---|
| Serve a backlog of 170 B batches, CPU s/GB | 0.53 | 11.4, 11.9, 11.0 | 2.4, 3.8, 3.6 | Headers in blocks. Each batch is still read once, to find where the answer ends |
| Receive a backlog of 65 KB batches, CPU s/GB | 1.07 | 1.93, 2.02, 1.86 | 1.22, 1.51, 1.38 | Reused buffers. The rest is Kafka's append |
| Its speed, MB/s | | 257, 345, 348 | 413, 386, 410 | The first run before had a busy host |
| The writer at 42 MB/s, CPU s/GB | | 21.8, 17.7, 17.4 | 16.7, 19.1, 16.4 | None clear. This includes taking the writes |
| The same beside 3,000 idle partitions | As above | 27.2, 27.7, 26.7 | 21.5, 22.0, 21.1 | Level partitions left out. Kafka still walks the session |
| Lag at 1 MB/s, p50, ms | 31 | 45.7, 45.5, 44.3 | 34.9, 35.2, 34.3 | The pace. 2.5 ms is the shorter beat |
| Its p99 | | 65, 62, 62 | 46, 42, 44 | |
| Lag at 8 MB/s, p50 | 31 | 49.8, 49.2, 47.8 | 41.4, 37.0, 36.9 | The pace |
| Its p99 | | 70, 254, 60 | 61, 45, 48 | |
| Lag at 42 MB/s, p50 | 31 | 61, 59, 66 | 57, 66, 63 | **No change.** The beat stays 20 ms, and 120 partitions pass each stage together |
| Its p99 | | 92, 84, 239 | 79, 110, 101 | |
| The standby at 42 MB/s, CPU s/GB | 9.2 | 45, 37, 35 | 35, 37, 35 | **No change.** Kafka's work for each partition in each fetch |

## What the pace costs

| CPU s/GB | Before | After |
|---|---|---|
| 1 MB/s, the standby | 689, 631, 623 | 710, 830, 762 |
| 1 MB/s, the writer | 270, 218, 216 | 391, 380, 339 |
| 8 MB/s, the standby | 104, 99, 102 | 109, 175, 164 |
| 8 MB/s, the writer | 59, 52, 56 | 58, 75, 69 |

That is up to half a core for three standby brokers together, and only while they are lightly loaded. Under heavy traffic the beat is the old one, so the
peak that a cluster is sized for does not rise. A fixed 5 ms beat had been tried before and gave 2.6 s of lag, probably behind queued long polls. So the
requests in flight now share one wait of 500 ms, and one interval's bytes.

## Idle partitions

Leaving level partitions out of a request halved their cost, from about 130 to 70 µs/s each, because Kafka still walks the session. The faster pace would have
multiplied that walk by four. So the pace now counts the session's size, and a hundred or more quiet partitions move to a session of their own with one long poll a
second. The standby's followers get all copies every two seconds and not twice a second. These three were not timed by themselves.

## The writer's stream

a6969e9 (0.3.0) against 3047d333, in which [the writer paces](the-writer-paces.md). The method is the same, and the writer's new stream threads count as serving. Each window is 5 to 8 s, after about 40 s of warming.
This is all work of the release together. Bold figures are worse than every run of 0.3.0.

| | 0.3.0 | Now |
|---|---|---|
| Lag at 1 MB/s, p50, ms | 36.5, 37.1, 36.6 | **40.9, 41.3, 40.3** |
| Its p99 | 48, 46, 48 | **52, 49, 51** |
| Lag at 8 MB/s, p50 | 55, 57, 57 | **61, 61, 59** |
| Its p99 | 172, 199, 214 | 83, 91, **221** |
| Lag at 42 MB/s, p50 | 63, 64, 63 | 57, 56, 61 |
| Its p99 | 95, 96, 90 | 79, 78, 81 |
| The same beside 3,000 idle partitions, p50 | 72, 73, 70 | 65, 69, 66 |
| Its p99 | 128, 123, 103 | 90, 96, 88 |
| 1 MB/s, the standby, CPU s/GB | 1,170, 1,331, 1,285 | 868, 864, 866 |
| The writer, with taking the writes | 513, 622, 571 | 386, 391, 390 |
| 8 MB/s, the standby | 175, 177, 176 | 168, 172, 153 |
| The writer | 76, 80, 78 | **80.3**, 79, 70 |
| 42 MB/s, the standby | 37, 41, 36 | **43, 44**, 39 |
| The writer | 17.4, 19.9, 17.0 | 19.0, 19.7, 17.5 |
| Connections | 1, 1, 1 | **3, 3**, 1 |
| The same beside 3,000 idle partitions, the standby | 48, 49, 47 | **62, 58, 50** |
| The writer | 17.5, 17.3, 17.1 | **18.8**, 16.9, 15.1 |
| Connections | 2, 2, 2 | **5, 3**, 1 |
| A backlog of 170 B batches, MB/s | 162, 176, 160 | 226, 204, 216 |
| Serving it, CPU s/GB | 2.9, 2.9, 3.7 | 2.6, 2.6, 2.4 |
| Receiving it | 5.4, 4.3, 5.6 | 5.2, 5.5, 5.2 |
| A backlog of 65 KB batches, MB/s | 297, 364, 412 | 414, 380, 457 |
| Serving it, CPU s/GB | 0.72, 0.77, 0.78 | **1.02, 1.15, 0.87** |
| Receiving it | 1.45, 1.43, 1.34 | **1.55, 1.66, 1.47** |
| A broker with no topics, the writer's, ms/s | 85, 94, 92 | **96, 99**, 93 |
| The standby's | 94, 96, 94 | **100, 106, 97** |
| An idle partition, with no traffic, the writer's whole process, µs/s | 25, 35, 32 | 28, 21, 22 |
| The standby's leader | 28, 39, 36 | **47**, 38, **40** |
| Its feed threads with 3,000 of them, ms/s | 9, 9, 8 | **33, 32, 31** |

Nothing was profiled, so the causes below are guesses from these figures.

- **Light traffic waits 4 ms longer and costs a third less.** That fits fewer, larger answers.
- **The standby's CPU at 42 MB/s follows the number of connections.** The run that kept one is near 0.3.0. Why the others opened more is not known.
- **Idle partitions add nothing that shows to a busy writer.** That window comes later, on warmer brokers, which could hide 40 µs/s.
- **At 8 MB/s, 0.3.0 lags 18 ms more than b42ee20 did above.** The pace changed between the two, but they were not run in turn.

## Where a standby's CPU goes

One run of `twinlog bench --contenders twinlog --steps steady` on an idle machine of 32 cores: 600 partitions, 20 MB/s, an asynchronous link, about 45 s after its start. The table has the standby's three brokers together.

| Threads | ms a second |
|---|---|
| Kafka's request and network threads | 788 |
| Kafka's followers | 673 |
| The compilers, still warming | 598 |
| Feeds | 461 |
| Twinlog's workers, checks and point | 263 |
| All | 2,983 |

Of one broker's 336 Java samples, 114 were its followers' and 94 served followers. Building a follower's request took 67, since Kafka looks up every partition's log for each, and narrowing it on the leader 25.
All three replicas' appends together took 28. So the cost is Kafka's work for each partition of a session in each fetch, and not the bytes.

**Nothing was changed, and the target of 0.2 of MirrorMaker's CPU is not met.** Even free feeds and checks would save a quarter. It takes fewer fetches, by a slower `Pace` and so more lag,
or a follower that builds its request from what changed, which means replacing that part of Kafka's fetcher.

The targets' own command, with logs in memory and 25 s of warm-up, one run each. The host took time from the first two runs, most from the second.

| Build | Steady cores, writer + standby | Catch-up, MB/s | Its CPU s/GB, writer + standby |
|---|---|---|---|
| badc8761 | 6.41 + 4.53 | 938 | 1.65 + 10.23 |
| 8497bc91, beside stock Kafka and MirrorMaker | 6.68 + 4.78 | 917 | 1.37 + 8.38 |
| The same alone, with `mirror.interval.ms=60` | 6.36 + 4.39 | 1,348 | 1.21 + 3.78 |
| The same alone | 6.23 + 4.33 | 1,375 | 1.20 + 3.80 |

The second run gave `catch_up_ratio` 1.77, `catch_up_cpu_ratio` 0.44, `steady_cpu_ratio` 0.66 and `produce_p99_ratio` 1.19. **All four miss** their targets of 4, 0.25, 0.2 and 1.1.
One build shows both speeds of catching up, [as before](backlogs.md), so neither is a gain. I had expected the longer interval to save CPU. It changed nothing, nor the lag, so at this rate the pace stays below the default anyway.

## Not done

- Sending small answers from memory. An earlier spike cut the standby's CPU by 17%, and made the lag's p99 worse in six pairs of six with Kafka's default socket buffers.
- A push from the writer. It now [paces the stream](the-writer-paces.md), and reads only what changed.
- The round trip is measured only when a feed connects. A running minimum would mistake a queue on the writer for distance, and lengthen that queue.
