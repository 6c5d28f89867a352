# What a synchronous link costs

```sh
twinlog bench --contenders stock,twinlog_sync,stretched --steps steady,back_to_back --rtt-ms 60 --partitions 48 \
    --rate-mb 1 --record-bytes 1000 --warm-up 75 --seconds 12 --rounds 1
```

Six runs on an idle machine with 32 EPYC cores, at 6277bbc5 and 7cb237ff in turn. Four Java producers write 1,000 records a second on a schedule. In the second step 16 more commit four records
each, back to back, in transaction version 2. Every acknowledged offset is looked up in the logs afterwards, and a link that degraded would be compared with nothing.

| p50/p99, ms | Runs |
|---|---|
| A write: stock | 7.8/15.3, 7.1/11.5, 7.2/11.7, 6.5/11.3, 6.1/10.0, 6.1/10.8 |
| Synchronous | 82/111, 79/101, 80/104, 78/102, 77/98, 78/99 |
| Stretched | 708/778, 700/767, 698/764, 701/767, 698/763, 698/762 |
| A transaction: stock | 61/102, 61/96, 52/81, 57/90, 49/78, 51/80 |
| Synchronous | 465/806, 516/871, 462/783, 474/780, 438/684, 456/763 |
| Stretched | 1,075/1,775, 1,104/1,730, 1,111/1,714, 1,089/1,840, 1,079/1,772, 1,077/1,761 |

| Target | Measured | |
|---|---|---|
| A write's p99 within stock's + 75 ms (set for 42 MB/s a broker, which was not run) | + 88 to 96 | Missed |
| A transaction's within stock's + 240 ms | + 607 to 775 | Missed |
| A write at a third of the stretched cluster's | 0.13 to 0.14 | Met, but see below |
| A transaction at half | 0.39 to 0.50 | Met, barely |

The writer used 2.4 to 3.4 cores against stock's 1.5 to 2.2, and the standby 1.8 to 2.3. The stretched cluster used 0.6 to 0.9 in all, since its producers wait and so batch far more.

## Is the stretched cluster fair?

It has two replicas at each site, `min.insync.replicas=3`, also for the transaction log, and its leaders in east. West reaches the controller with no delay, which no write needs.
It has default fetchers and the same clients as the others, so it is what one gets untuned. **It is not the best that one can do.**

This is reasoned, and was not traced. Kafka serves a connection's requests one at a time. With one busy fetcher for each leader, a write waits a round trip for the next fetch, and another for the fetch that confirms it.
A producer keeps five requests in flight, and a record waits half a turn for a place. 5.5 turns of 125 ms are 690. With one request in flight the same sum gives about 190 ms, and the ratio would be near 0.4, which misses the target.
[One producer alone](zero-loss-beside-stretched-kafka.md) saw 360 ms, which fits one round trip a turn.

## Why a transaction takes seven round trips

Also reasoned. The floor is three: records, decision and markers. With [the full gate](holding-coordinators.md), each leader's adding of its partitions crosses before its records do,
and a client that meets the last transaction's markers backs off. The faster form, which halved the time in a spike, is the next thing to build.

## At 42 MB/s a broker

The first command with `--steps steady --partitions 750 --rate-mb 126 --warm-up 30 --seconds 8` and the default size of records. Logs were in memory, and the commits ran in turn.

| A write, p50/p99, ms | Runs |
|---|---|
| Stock | 74/294, 52/101, 48/89. The host disturbed the first run |
| Synchronous, with receipts up to 7.5 ms apart (34d1a4c5) | 211/381, 153/299, 143/247 |
| With receipts 2 ms apart (1e6134ce) | 137/254, 148/401, 144/368 |

The target is missed: + 158 and + 198 ms in the undisturbed runs. Closer receipts gained nothing that shows, and they are now 4 ms apart.

Each request here has up to 250 partitions, and Kafka looks at all of them whenever one wakes it, on the one thread that takes in receipts. `WideWrites` now spares most of those looks.
That cause is reasoned, and **its gain was not measured**: time 7a1c48e4's parent against 5749adbc first.
