# Pipelining the mirror's fetches (partly not in the product)

The standby's beat of requests is gone: [the writer paces the stream](the-writer-paces.md) now.

## Problem

With one fetch in flight, a record that just misses an answer waits a round trip for the next request and then travels
half of one. At 60 ms that is 90 ms before local replication, against a target of 110 ms. A second request cannot simply be
sent early, because its offsets depend on the first answer.

## Options

| Option | Outcome |
|---|---|
| One stock fetch in flight | Measured below |
| Two connections, taking turns | Not built: both would carry the same records |
| Split the partitions over more connections | Not built: more throughput, but each partition still has one fetch in flight |
| The writer pushes records in calls of our own | Not built: loses zero-copy, topic ACLs, quotas and Kafka's own checks of epochs |
| A stock fetch session whose offsets the writer's broker moves past what it sent | Chosen. One hook; an empty incremental request means "whatever comes next" |

## Measurements

2 x 3 brokers on one 32-core machine, through a relay that adds a 60 ms round trip. Other work loaded the machine (load
average 60 to 140), so the two designs ran in turn on the same brokers, three times each; the first was the same code
held to one request in flight. Lag is from the writer's acknowledgement until a consumer on the standby has the record, at
1,000 records a second over 120 partitions. Catch-up is 400 MB over 24 partitions, timed from the first records' arrival.

| | One in flight | Pipelined |
|---|---|---|
| Lag p50, ms | 73, 70, 72 | 46, 47, 47 |
| Lag p99, ms | 111, 106, 107 | 67, 72, 70 |
| Standby brokers' CPU seconds in the 10 s of that run | 18, 13, 14 | 27, 24, 23 |
| Writer brokers' CPU seconds | 33, 25, 24 | 29, 26, 24 |
| Catch-up, MB/s | 486, 402, 465 | 680, 602, 726 |

One in flight leaves no margin under the lag target, so we pipeline. The price is CPU on the standby at low rates: each
answer starts a round of follower fetches, and answers come three times as often. Requests therefore go out on a 20 ms beat
that all of a broker's connections share. We did not measure the shared beat apart from other changes.

## What went wrong

On a line limited to just under the load, status showed almost no lag. The backlog sat in pipelined answers along the line,
and each answer carried the high watermark of the moment it was read. Answers now shrink when they queue (`AnswerSize`).
With 2 MB/s offered to a 1.6 MB/s line, the reported lag then stayed about one second's records below the true one.

The relay ends TCP on loopback, so it cannot show the effect of the send buffer: catch-up ran at 475 MB/s with Kafka's
default and 487 MB/s without. The hook that leaves the buffer to the kernel rests on arithmetic, not on a measurement.
TLS and packet loss were not measured.
