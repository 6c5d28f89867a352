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
second. The standby's followers get all copies every two seconds and not twice a second. These three have not been timed.

## Not done

- Sending small answers from memory. An earlier spike cut the standby's CPU by 17%, and made the lag's p99 worse in six pairs of six with Kafka's default socket buffers.
- A push from the writer. An idle partition is still read by each request that has to wait.
- The round trip is measured only when a feed connects. A running minimum would mistake a queue on the writer for distance, and lengthen that queue.
