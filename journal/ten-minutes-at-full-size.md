# Ten minutes at full size

## The questions

[The last run at 2 x 48](full-size-0.6.md) degraded once, carried 90% of stock Kafka's rate and failed its check. Since then the standby goes round its slow brokers, a level link needs no point, and flips on [2 x 12](a-silent-dozen.md) have become shorter.
Only 96 brokers show whether that holds when several are slow at once, and it is the size of the targets.

1. Does a default link stay protected for ten minutes at 2 GB/s, from a cold start, through two switchovers and a standby broker's death? What share of stock Kafka's rate does it carry?
2. How long do its flips and its rejoin take, and does every promise hold?
3. Do stock Kafka's readers keep up with the retention at this size?

## The run

Commit 6dbfd4dd, a default link, `kestrel` by `bench/machine` with BBR, no TLS, `TRACE=1` and `Watch.java`. One run each, stock Kafka first, for 403 core-hours. [The drill's own tables](ten-minutes-at-full-size-tables.md) have every period.
Hosts took 6 to 10% of the median broker's time, and 25 to 53% of the worst. The profile's clients have the short timeouts, and that build called clients by default.

**The link never degraded** in ten minutes from a cold start, through two switchovers and a standby broker's death. The failover was lossless.
**But it carried 92% of the load, the flips and the rejoin miss their targets, and [the check failed](#the-check).** Stock Kafka ran for only 75 s after its warm-up, and never on west's machines.

| Typical / slowest 1%, ms | Stock Kafka, 75 s | The link's first 75 s | The next 148 | From the broker's death, 125 | The limit |
|---|---|---|---|---|---|
| Carried, MB/s | 1,996 | 1,951 | 1,874 | 1,695 | Stock Kafka's |
| A stock producer's write | 92 / 823 | 293 / 3,408 | 311 / 4,194 | 251 / 16,450 | 152 / 883 |
| A light producer's | 733 / 5,669 | 1,081 / 96,469 | 1,688 / 240,124 | 19,268 / 240,124 | |
| A commit, protocol 2 | 289 / 4,096 | 930 / 3,604 | 1,098 / 4,882 | 1,130 / 10,093 | 409 / 4,216 |
| The median writer: JVM, kernel, disk, host, idle, % | 36, 20, 1, 6, 36 | 41, 20, 1, 7, 30 | 37, 20, 1, 8, 32 | 36, 20, 1, 6, 33 | |
| The median standby | | 32, 17, 1, 9, 40 | 27, 17, 2, 10, 39 | 26, 18, 2, 6, 45 | |

The median machine waits. A typical write spent 73 ms in the writer's replication (stock Kafka: 49), 52 on its way, 30 in the standby's and 43 on the way back. In the slowest 1% the first two took about 800 each, and the standby's replication only 233.
The drill gives 119 s for the dead broker's stall. That cannot be told from the backlog: before any fault or flip, stock producers' writes took up to 33 s and light ones' over 500.

**Leaders were gone round 35 times before the failover, and 17 of those look wrong.** Each of the 17 was over 30% idle, and more so than the writer's broker that it copied from. So [that fault](bugs/sound-leader-bypassed-for-its-writer.md) remains, and it uses up the sixth that may be out.

| s from the order: half / 90% / the last | First switchover | Second | Failover, 6 s after a kill |
|---|---|---|---|
| The limit | 1.0 | 1.0 | 0.9 |
| **Flip time** | **87** | **114** | **112** |
| The fence, until which writes go on; open | 6.3; 8.3 | 5.9; 8.4 | Open at 1.3 |
| A partition acknowledges a write | 9.6 / 10.8 / 39.0 | 9.3 / 9.9 / 22.0 | 1.8 / 3.5 / 28.8 |
| A group reads | 9.6 / 10.4 / 87 | 10.7 / 11.6 / 114 | 1.8 / 2.5 / 112 |
| A transactional producer is across | 10.6 / 13.4 / 22.0 | 10.1 / 12.1 / 16.6 | 4.3 / 6.5 / 16.4 |
| Until 90%, the median new writer | 36, 13, 2, 7, 39 | 29, 13, 1, 10, 44 | 40, 18, 1, 5, 36 |

The last groups are light ones, and some read nothing new between two flips. Two of the three are in that list, and another of it was being overtaken by retention. So they had probably been minutes behind before the order. The last partitions were not traced.

## The rejoin

It had 100 GB to copy, and was level after 160 s, once the load had stopped. 43 GB were left after 40 s, 6.2 after 90, and 3.2 after 120.
**From 90 s on, half or more of that was one broker's,** which copied 17 MB/s while its source took 30. It was about half idle. The source was a quarter idle, lost a fifth to its host, and sent 271 MB/s in all. That its sending was the limit is inferred, as [on 2 x 12](a-silent-dozen.md#the-rejoin).

## The check

No rule on acknowledged records, copies or transactions broke over 286 million records. These did:

| Rule | Times | What I found |
|---|---|---|
| `members-keep-place` (P3), `lossless-place-kept` (P7) | 91; 12 | Classic groups read records twice. [It is open](bugs/groups-read-again-at-full-size.md) |
| `pipeline-at-least-once` (P3), `pipeline-exactly-once` (P5) | 63,584; 31,790 | I looked at three input partitions, with two fifths of each. Each gap was at least 99 s old when it was passed, against a retention of 90 |
| `read-before-expiry`, `clients-resume` | 16,828; 20 | Readers fell behind |
| `no-fatal-error` | 1 | A Java consumer's `poll` threw "Cannot set a new position without a valid current position", in the warm-up. Not traced |
| `rate-delivered`, `steps-done` | 1; 1 | 1,836 of 2,000 MB/s; the rejoin |

**Retention overtakes stock Kafka's own readers too:** in 21 partitions, within two and a half minutes of its start, by `Lags.java`. Stock groups, light groups and watchers were all up to 100 s behind there. Its pipelines were 23 s behind at most.
So `kestrel` cannot pass `read-before-expiry` on these machines, with a link or without. One shard of that load did not end in time, so the checker refused its records.

## For the next run

- A run that is to pass needs a longer retention, so larger disks or a lower rate. Find stock Kafka's passing rate first.
- Starting the machines cost 35 core-hours, and each minute 18.5. The check took 12 minutes on eight cores.
