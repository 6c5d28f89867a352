# The rate on separate machines

## The questions

On one machine the clients, the relay and both clusters share 32 cores, and 2 x 48 brokers do not run at all.

1. On 2 x 6 brokers, each with its real load of 42 MB/s and 250 led partitions: what do the machines carry with stock Kafka, what does a synchronous write add, where does its time go, and what does a broker's death cost?
2. On 2 x 48 at a low rate: where do the late partitions wait, and does the link stay level through a cold start, a switchover and a broker's death?
3. On 2 x 48 at the highest rate that stock Kafka holds there: does it stay level, and are a switchover and a failover lossless?

## The rig

Brokers of eight virtual cores with 24 GB of disk, one controller a side, 60 ms between the sites, no TLS but the witness's, `bench/node`, and the drill's `kestrel` with retention of 45 to 150 s. Its readers take each byte about four times.
Traffic passes tunnels that use the machines' cores and drop packets. Hosts took a median of 2 to 20% of a machine, and up to 67%. TCP's send buffers could grow to 32 MiB. Every figure is one run. All runs took 932 core-hours.

Latencies are the stock producers', from when the schedule called for the record. Ranges are of periods of 5 or 10 s. **Only the two runs that say so were checked against the promises.**

## 1. On 2 x 6 brokers, at about 1e6134ce

| p50 / p99, ms | Stock | Synchronous |
|---|---|---|
| A write at 25 MB/s a broker | 28 to 32 / 67 to 92 | 111 to 142 / 201 to 271 |
| At 42 MB/s, with Kafka's buffer of 64 KiB for followers | 51 to 128 / 193 to 846 | It carried 26 MB/s |
| At 42 MB/s, with the kernel's | Not run | 166 to 306 / 285 to 1,226, and degraded for 77 s by a machine that lost half of its time |

| At 25 MB/s a broker | The longest write, s | Level again after, s | On stock Kafka, s |
|---|---|---|---|
| A standby's broker: kill; freeze; loss of power | 1.17; 1.26; 1.30 | 7.3; 8.6; 7.7 | |
| A writer's | 12.7; 16.2; 11.2 | It did not degrade | 10.7; 15.4; not run |

The stall's target of 1.5 s is met. Those of 5 s and of stock's + 0.5 s are missed. [The mends](slow-or-lost.md) that followed were not timed in this way, and no death was timed at 42 MB/s.

## 2. On 2 x 48 at 600 MB/s, at 14cb3fd1 with the faster turn-round

It degraded at the cold start and after both switchovers. Each time a record had waited 4 s between a machine that lost half of its time and its twin. Becoming level then took 19 to 28 s, waiting for recovery points.
A standby's broker that was killed meanwhile was not fenced early. The failover was lossless. P1 to P7 held over 61 million records, but the check failed `steps-done`, since the rejoin outlasted 120 s.

## 3. On 2 x 48 at 2 GB/s, at 2ae0623f

The brokers and controllers were the 98 quickest of 124 machines. 48 more, of six cores, made the load. Stock Kafka held 2 GB/s for the 70 s that it ran, with Cubic: writes took 44 to 56 / 303 to 398 ms, and commits 129 to 182 / 747 to 1,175.

| Run | MB/s | `--degrade-after` | What happened |
|---|---|---|---|
| a | 2,000 | Asynchronous, then 1 s | Two writers resent about 5% of their bytes to the standby, and Cubic's windows collapsed. Ten partitions fell up to 59 s behind, and [the standby's disks filled](bugs/one-partition-holds-all-deletions.md). Later runs used BBR, and one of those machines was exchanged |
| b | 2,000 | 1 s | It degraded at the cold start and had not returned after 84 s. With 5 s it was level in 8. Back at 1 s, **it stayed level for 251 s at 1,996 MB/s:** writes 147 / 625 ms, commits 442 / 1,477. Then a record waited 4 s, it [did not return](bugs/no-return-at-full-rate.md), and the disks filled |
| c | 2,000 | 5 s, then 1 s | It stayed level through the cold start, and degraded at once with 1 s. After a switchover it degraded again, and had not returned a minute later, even with 5 s |
| d | 1,200 | 1 s | The cold start degraded it for 25 s. **A switchover did not,** though a receipt took 5.1 s |
| e | 2,000 | 10 s | **Level from the cold start through a switchover, and then a lossless failover,** 110 s in all. Checked |

| Run e, s | Switchover | Failover, 6 s after a kill |
|---|---|---|
| The command | 3.6 | 2.5 |
| The last write; the median | 7.9; 3.7 | 23.5; 1.6 |
| The last transaction | 11.1 | 17.7 |
| The last read | 39.7 | 70.8 |

The rejoin took 38 s, and the load stopped during it. **The check of its 60 million records failed four rules:**

| Rule | Why |
|---|---|
| `lossless-read-kept` | Six times [a real fault](bugs/suffix-read-as-a-rejoin-begins.md). The other reads were all of the new generation |
| `suffix-reported`, for 873 records | Each shard takes the logs' ends when its own producers stop, while others may still write. All 1,933 acknowledged records that the writer's watcher lacks lie beyond those ends, and the standby's watcher read each |
| `clients-resume`, `read-before-expiry` | In the cases that were printed, light groups of the first shard fell behind until retention overtook them. The two slowest reads above are of such groups. Why that shard was slow was not traced |

| Target | Result | What limits it |
|---|---|---|
| Ten minutes at 2 GB/s with no degrading | Missed: 251 s | In each 10 s the slowest receipt took 0.9 to 3 s, against a median of 80 ms, whose floor is 64 |
| A write's p99 within stock's + 75 ms | Missed: about + 280, and + 100 at the median | The standby's own replication, and lost packets on a long line. They were not told apart |

In run b the writer's median broker used 3.1 cores against stock's 3.0, and the standby's 2.5. Run a's `link create`, seconds after the nodes had started, left the link asynchronous and said so; its reason was not kept.
That run also logged 34 refusals of a transaction's sequence, which were not traced.

## Left

1. The three bugs above, and then ten minutes again. 1,800 MB/s was not tried.
2. Let the shards of `drill load` agree on the logs' ends.
3. Small records, 50,000 partitions and TLS were not run.
