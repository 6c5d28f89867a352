# What limits a pair at full size

## Problem

At 2 x 48 the first runs delivered 842 of 2,000 MB/s, and missed every target but one at a tenth of that rate. We blamed the
brokers' CPU, but had no run of stock Kafka to compare with.

## Method

Virtual machines with four cores a broker and eight a load machine, joined by tunnels with a 60 ms round trip between the sites.
Each node noted its CPU by thread every 5 s. To try things cheaply we used a fifth of `kestrel` on 2 x 10, which gives each
broker the same partitions and rate. Every row is one run.

## Stock Kafka's own limit

| Brokers | Asked, MB/s | Delivered | Produce p99 | Brokers' CPU |
|---|---|---|---|---|
| 1 x 10 | 416 | 413 | 414 ms | 67% |
| 1 x 48 | 2,000 | 94% of their share, in the 13 of 16 shards whose records were saved | 2.4 s | 44% |

The larger cluster is slower with less CPU. Its TCP round trips inside one site were 4 to 10 ms at the median, 130 to 330 ms at
p90 and 750 ms at worst. So the network between these machines is full at that rate before any mirror adds to it. At 800 MB/s it is not.

A consumer of the stock 1 x 10 cluster itself was 1.3 s behind in its worst partition at p99. The drill's `lag_ms` is measured with
such a consumer, so on these machines it cannot show a lag of 110 ms.

## Runs, and what each changed

| Size, MB/s | Commit | Seen | Then |
|---|---|---|---|
| 2 x 10, 42 | d77d280 | 29% of a standby broker's samples were in the hold on readers, asked for every partition of every follower's fetch. Waking followers was most of the feeds' time | The bound is remembered, and a wake looks at one partition |
| 2 x 10, 416 | 9395ea5, fc94ec1 | Flips in 2.8 s and 5.4 to 6.4 s. A rejoin after 37 s away took 94 and 96 s, and ended only after the load | See below |
| 2 x 48, 2,000 | aa21b69 | Hot partitions fell 60 s behind with the CPU at 35%, and status gave many of them as 0 ms behind | Lag counts until the followers have a record; the shadows go first |
| 2 x 48, 800 | 7b18df0 | A rejoin took 88 s while the median standby broker was 33% busy | After a restart the first brokers back led everything: 4 of 10 led nothing. A standby broker now takes its partitions back at once |
| 2 x 10, 167 | 105f143, 64dff86 | That took a rejoin after 60 s away from 76.5 to 42.3 s | At 2 x 48 it still takes 91 s |
| 2 x 48, 100, with 50,000 partitions | 7b18df0 | We killed the writer before its standby had rejoined, so the failover was refused. The restart tore 98 commits | [leaderless-markers.md](leaderless-markers.md) |
| 2 x 30, every client stock | a495c7c | Four brokers of the new writer ran out of their 20,000 files; three of them were the only bootstrap servers. No result | Run again at 2 x 48, with every broker in the list |
| 2 x 10, 42, with losses of power | c45907e | A new record was acknowledged with an older one's offset | See below |

## The run with losses of power

It had clocks 20 s ahead and behind, a loss of power in one broker of each side, an isolated writer, a writer that lost power behind
a partition, and a standby that lost power whole. All six commands succeeded. The check failed in three ways.

- By our mistake the load started 4 s before the link existed. Some clients took producer IDs from the standby, and then wrote to the
  writer, which had issued the same ones. 64 fatal errors were recorded, those that we looked at all from that moment.
- One of those producers found a real fault. The search for late retries knew a batch by its first sequence number alone, and gave a new
  batch the offset of the other producer's. It now compares the records (`UnluckyProducersIT`).
- The rejoin did not report 1,197 lost records and 34 undone commits. They were acknowledged in the writer's last second, and the loss of
  power took them from every replica's page cache. Nothing is left to report them from, so this is now a stated limit.

## The run on one machine

The first `kestrel-local` failed: 20 s after its switchover nearly all transactional producers stalled for 70 s, and 137 transactions timed out. The
brokers' logs were nearly empty, and most plain sends went on. We suspected the renewal of transactional IDs, and the load's own process.
Counting settled it. That process held 14,090 descriptors before the flip and its limit of 20,000 from 25 s after, since each of 800 stock clients
keeps its sockets to the old cluster while it opens those to the new one. A fenced producer closes its sockets, which is why the stall ended.

| Cure | Verdict |
|---|---|
| Have clients close idle connections sooner | The flip targets are for default settings |
| Fewer stock clients | The 500 transactional ones are what the profile is for |
| Share the load among processes (`load_processes`) | Chosen. The first of three peaks at 7,640 |

The next run filled the disk during its rejoin, with 74 GB. The profile's rate was meant to be what stock Kafka holds at half the CPU, so we looked
for that rate, with one cluster of ten brokers, no agent and the same clients:

| MB/s | Records a second | Cores a broker | Busy cores of 32 |
|---|---|---|---|
| 1 | 500 | 2.2 to 2.5 | 25 to 28 |
| 20 | 10,000 | 2.1 | 25 to 26 |

There is no such rate. We blamed the followers' 90 fetch loops, which turn as fast as they can, and slowed them (`replica.fetch.min.bytes` of 1 MB,
`replica.fetch.wait.max.ms` of 50). The machine stayed full and the switchover took 17.1 s, so that was not it, or not alone. The profile kept its 10,000 records a second and made them smaller. So its times are those of a machine with 200 to 300
runnable threads, where a command's JVM takes 1.4 to 3.9 s to start. The failover is the fastest flip there, because half the brokers are dead.

Samples of one broker a side, about 600 and 700 in 25 s, put 48% of the writer's Java time in answering fetches and 19% in its followers' own. On the
standby those were 38% and 27%. They do not tell a follower's fetch from a consumer's.

The first `kestrel-unclean` gave 20,168 fatal errors, because the drill ordered the election one topic at a time. That took 54 s, and kept the killed
brokers down beyond the producers' 120 s. It now orders a thousand partitions at a time. The second run still timed 175 transactions out, in a fault of 93 s.

A `kestrel-local` whose region went silent failed `no-reread-below-commit` for one group, 9 s before the fault. Commits took about a second
each and queued up, so ten of them passed the 5 s request timeout that such a drill gives its clients. The group committed 879 on a new connection, resumed,
and was given 803, the second of the ten: the broker had still been working through the old connection. The checker allows exactly that, but only
during a fault, and we left it so.

## The rejoin at full size

It took 91 s at 2 x 48, and 42 s at 2 x 10 with the same load a broker. Counting the bytes explains it. After 60 s away, at least 151 s of traffic
at 800 MB/s had to cross in those 91 s, which is 1.3 GB/s. To end within 60 s takes 1.6 GB/s. The most that this network ever carried for the pair was
1,564 MB/s, with the standby falling behind. At 2 x 10 the same sum gives 0.4 GB/s, far from that limit. Partitions start to copy as soon as each is
aligned, which may be why aligning took 27 s against 5.

## Wrong guesses

- That the brokers were short of CPU at full size. Kafka's fetch loops take what CPU there is and batch more when there is less, so 60%
  at a tenth of the rate said nothing about the limit.
- That the driver's broker was a bottleneck, at 90% against 50%. It was the one that we were profiling: starting the JVM's flight
  recorder makes it compile again for 20 s. One run with it had a lag of 40 s, and the same without had 2 s.
- That our answers' size had collapsed at the full rate. Stock Kafka showed the same delays with no mirror.

## Not known

- Whether 2 GB/s is held on a network that can carry it.
- Whether [the late probe](many-dead-brokers.md) of the failover at 800 MB/s had the cause that we later found on one machine.
