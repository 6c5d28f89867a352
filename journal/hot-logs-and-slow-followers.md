# Why light producers fell minutes behind

## The problem

[At 2 x 48](full-size-0.6.md) a tenth of the light producers' writes were over 118 s late, while the median broker was a third idle. [On 2 x 12](dozen-on-slow-machines.md) `status` said at every look that producers were held back.
We suspected [the pushback](pushing-back.md) of holding writes that it need not, or a late partition of holding up its connection's others.

## What it was

| Cause | How we knew |
|---|---|
| **A light producer has one batch of 256 KB under way, for 100 KB/s, and takes its three partitions in turn.** So it falls behind for good once those three writes take 7.7 s together | From its code. With two gray brokers of 48, 12% of them have a partition on one, which is the tenth that was seen. That run had no bypass yet |
| Stock Kafka does the same | On a later 2 x 12 it carried 377 of 500 MB/s and was 113 s behind, with one broker that lost 58% of its time. At 280 MB/s neither it nor the link fell behind |
| **A follower gets 1 MiB of a partition in each fetch.** Those machines' fetches took 43 to 48 ms, so a partition carries 23 MB/s at best, and the drill's hottest has 11. One follower at half speed caps it | The runs below. The standby's followers had [more room](lanes.md) already, and the writer's did not |
| `status` blamed the standby for that | The pushback counts all that lacks a receipt, also what the writer's own followers lack. One write held for 1 s, on any broker, shows for 15 s |

The pushback takes no rate away there. It keeps 2 s of work in front of the slow follower, which so never idles. That is by reading, and agrees with the runs: before any change the link carried as much as stock Kafka.

## Options

| Option | Verdict |
|---|---|
| Refuse a late partition's batch, so that its connection's others go on | Not built. It adds no capacity. A real producer's one buffer fills with that partition's records and then blocks all, so only clients that share a connection would gain. And it touches the guards against duplicates |
| Leave the writer's own replication out of the pushback | Not built. Answers leave in order, so the same writes would wait behind the append instead of before it, and nearer to their timeouts |
| Go round a slow broker of the writer | Not built. It would move a production cluster's leaders and shrink its ISRs, for a fault that stock Kafka has too |
| Tell operators to raise `replica.fetch.max.bytes` | It is no default, and a few partitions would then fill each answer |
| **Logs that filled their part of a follower's last answer share half of the next** (`HotLogs`) | Chosen, for a synchronous link's topics and followers in the ISR. An operator's own size stays |
| **Name the side that is late** | Chosen. `producers-slowed` says when most of what waits has yet to reach the writer's own followers |

## Runs

`bench/probes/UnevenMachines.java` with `-Dfar=true -Dslow=east/102:0.1:0.1 -Dseconds=25`: 2 x 4 brokers, 40 stock producers, 70 MB/s, of which one partition of 300 has 11. A follower's fetch takes 60 ms, and one writer's broker is frozen half of the time.
Three runs each, in turn, with stock Kafka beside each on the same 32 cores. The host was busy, and least so in the last pair. Times are from the schedule, so they include a backlog from the cold start.

| | Carried, MB/s | 90%, s | 99%, s |
|---|---|---|---|
| Stock Kafka, six runs | 53 to 62 | 6.8 to 14.4 | 9.9 to 21.1 |
| The link before | 56, 67, 68 | 11.9, 10.3, 7.2 | 20.1, 18.2, 10.7 |
| With `HotLogs` | 75, 71, 71 | 5.0, 6.5, 1.3 | 8.7, 8.2, 2.2 |

Over 70 is a backlog being worked off. The second commit also had the bypass's new rules, and neither logged a bypass in the lines that were kept.

A wrong start: a frozen follower alone shows nothing on one machine, where it makes dozens of fetches whenever it is awake. The limit needs the fetch's round trip.

## Loads beyond the main job

The same probe on 2 x 3, one run each of 12 s after 20 s from a cold start. **The host was busy, and took three times as much from the link's runs.** So only the first row says anything of a limit.

| Offered | Stock Kafka, MB/s | The link, MB/s |
|---|---|---|
| 15 MB/s to one partition at 200 ms, from one producer with batches of 1 MB | 15.0; 7 ms typical | 14.9; 285 ms typical, and 377 for the slowest 1% |
| 500,000 records of 100 bytes a second, in 750 partitions | 8.1 of 50 | 6.7 |
| 250 MB/s a broker, in 150 partitions | 620 of 750 | **273** |

The last is the worst gap, and is not traced. There one machine also runs the standby and the relay. None ran with TLS, since the probe's user could not create its topic then; its mend has not run.

## Left

- A broker of the writer that is short of processor time still sets the tail, as on stock Kafka.
- Its gain has not been timed on separate machines.
