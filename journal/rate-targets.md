# Release 0.5.0 against its targets for rate and cost

The round trip is 60 ms, and p is stock Kafka's p99 in the same run. [The manual](../docs/performance.md) has the commands. Figures are of a3241d3e unless a commit or an entry is named.

## What protection costs

| Target | Floor | Measured | Verdict |
|---|---|---|---|
| Nothing acknowledged is lost at a failover | 0 | None in two failovers at 2 x 48 (78162ab5), or three at 2 x 3. A degraded link's failover is refused instead | Met |
| A write's p99 within p + 75 ms, at 42 MB/s a broker | p + 60 | p + 111, 267, 257, at 5a2148b6 with the small buffer (see below). The host disturbed the first | Missed |
| The same at 1,000 records a second | p + 60 | p + 81, 82, 81. The median adds 66 to 67 | Missed by 7 ms |
| A transaction's within p + 240 ms | p + 180 | p + 186, 170, 175, at 1,000 records a second | Met |
| A third of a stretched cluster's write; half of its transaction | | 0.12 in each run; 0.17, 0.14, 0.15 | Met, [against an untuned one](cost-of-a-synchronous-link.md#is-the-stretched-cluster-fair) |
| A standby's broker dies: a stall of 1.5 s | The detection, 1 s | 1.17, 1.26, 1.30 s for a kill, a freeze and a loss of power | Met once each, but at 25 MB/s a broker |
| Protected again in 5 s | | 7.3, 8.6, 7.7 s | Missed |
| A writer's broker dies: stock Kafka's + 0.5 s | Stock's | A kill 12.7 s against 10.7; a freeze 16.2 against 15.4; a loss of power 11.2, with no run of stock's | Missed |

The deaths are [from 2 x 6 brokers at about 1e6134ce](rate-on-separate-machines.md#1-on-2-x-6-brokers-at-about-1e6134ce). They were not timed on the final code, nor at 42 MB/s.

| | Tried | What limits it |
|---|---|---|
| Writes | Requests that wait side by side; [the mirror passing the request queue](slow-or-lost.md#why-copies-were-late); receipts 2 ms apart, which gained nothing; `WideWrites`, never timed alone; the followers' buffer, below | The standby's replication comes after the writer's, and the floor leaves it out. The stream gathers for up to 3 ms, and receipts for 4. These parts were not timed apart |
| Transactions | [Three changes](faster-transactions.md) took the p99 from 709 ms to about 250 | Three round trips. It can pass below the floor since leaders also retry sooner than stock Kafka's |
| A standby's broker | Its neighbours fence it early | A new leader, a return and two waits for the recovery point, in turn |
| A writer's broker | Nothing | Kafka's own session of 9 s. Then the standby must find the new leader and align, which is the likely rest |

### The followers' buffer

At 42 MB/s a broker with TLS, a default link on an idle machine degraded with no fault in three of five runs. I suspected a lost wake-up among the resting copies, and then new TLS connections at a change of lanes.
A trace (1b2ca854) showed no such change and no slow call. Instead all of one leader's receipts stopped together, mostly for just over 200 ms, and at times for about 600 or 1,300. That resembles TCP's back-off.

| One run each on one machine, with TLS, at 5a2148b6 | Packets that the kernel dropped in 8 s | A write's p99 in three rounds, ms | Degraded |
|---|---|---|---|
| Kafka's `replica.socket.receive.buffer.bytes`, 64 KiB | 36 | 4,002, 655, 556 | Once |
| -1, on a host that was busier | 0 | 383, 327, 369 | No |

The manual already asked for -1, and `twinlog bench` now sets it. The agent does not, and does not warn of it. Loopback's packets of 64 KiB may make this worse than on a real network.
With 64 KiB, three runs without TLS had a p99 of 342, 347 and 347 ms against stock's 231, 80 and 91. With TLS it was 1,187, 695 and 648 against 91, 87 and 87.

## At full size

| Target | Measured | Verdict |
|---|---|---|
| Ten minutes at 2 GB/s with no degrading, then a switchover and a lossless failover | [At 78162ab5](flips-at-full-size.md) the link was level for **4 s,** never returned, and refused its switchover. The best was [251 s](rate-on-separate-machines.md), at 2ae0623f on picked machines, after it had been levelled with a longer patience | Missed |
| Or 90% of the rate that stock Kafka holds | Stock held 2 GB/s for 70 s on the picked machines, and did not run on the last ones. The final rules stayed level at 100 MB/s. 2ae0623f returned by itself at 1,200 | Not shown |
| An unclean election in 12,000 partitions is truncated in 3 s; [the floor](many-truncations.md) is 0.3 | 3.4 s at 10 MB/s; 3.8 and 6.9 on earlier commits. That drill failed `clients-resume` | Missed. Each suffix still has its own two synced appends |
| The mirror never starves on `kestrel-local` | One synchronous run had its switchover accepted, and was cut off before its check. No lag was taken | Not shown. Nothing slows an asynchronous link's producers outside a switchover |
| A synchronous link slows its producers rather than stay degraded | [In a simulation of 48 brokers, and on processes with one](returning-at-full-size.md) | Met there, but not at 2 GB/s |

[A longer wait, a looser return and a steadier brake](returning-at-full-size.md) were tried for 2 GB/s, and were not enough. It degrades as the load begins on cold brokers, and then every one of 12,000 copies must catch up.
A partition has one connection, and the writers that lost most packets were mostly those that gave up. That the test network is the limit is likely, and not proven.

## Mirroring on an asynchronous link

| Target | 0.3.1, six runs | 0.5.0 | Verdict |
|---|---|---|---|
| `catch_up_ratio` 4 | 1.49 to 2.86 | 2.06, 2.15, **1.01** | Missed |
| `catch_up_cpu_ratio` 0.25 | 0.31 to 0.48 | 0.47, 0.33, **0.78** | Missed |
| `steady_cpu_ratio` 0.2 | 0.34 to 0.69, with five runs under 0.43 | 0.64, 0.64, 0.60 | Missed, and **probably worse than 0.3.1** |
| `produce_p99_ratio` 1.1 | 1.04 to 2.31 | 1.22, 1.06, 1.11 | Met in one run of three |
| `lag_ms` at 2 x 48 within 60 + p | 9,338 in 0.3.0 | Not run | Not shown |

The two releases did not run in turn, or on one machine. The benchmark's followers now have the larger buffer, for every contender. No change of this release aimed at these ratios; [earlier ones](feed-costs.md) did.

Steady mirroring adds 1.7 to 2.0 cores to the writer and 3.9 to 4.5 to the standby, which is about what stock Kafka needs to take the same writes. The target allows 1.9 to 2.0 in all.
When it was last taken apart, the standby was four times [its floor](feed-costs.md#method), through Kafka's work for each partition in each fetch.
The lag's median is now 6 ms, where [0.2 had 19](figures-0.2.md) and MirrorMaker has 12. So small and frequent answers are the likely cause of the rise. That was not tested, and is the first thing to try.

A catch-up lasts only 0.9 to 1.5 s, of which 0.1 to 0.5 pass before its first record. The standby's CPU for the same bytes varied from 3.5 to 9.2 s/GB, against a floor of 1.07 for its leader alone.
The machine's memory had not been written before, which [halved earlier runs](figures-0.2.md#catch-up).

## Headroom

| The same latency | Measured | Verdict |
|---|---|---|
| With TLS | At 42 MB/s a broker, medians of 142 to 152 ms against 132 and 138 in the undisturbed runs, and up to 5% more CPU | Not shown for the p99: with the larger buffer, only TLS ran |
| With 50,000 partitions, and at most twice the flip time | Switchovers of 7.6 and 11.7 s against 2.6 to 4.1, and a failover of 12.0 against 2.1. The writer was 72 to 88% busy | Missed |
| With 2 million small records a second | Not run, at any size | Not shown |

## Not run

Small records. 42 MB/s a broker beside stock Kafka with the larger buffer. Transactions at that rate on one machine. Any death at peak. TLS at full size. A tuned stretched cluster. A second run of any full-size figure on the final code.
