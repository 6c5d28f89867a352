# A silent region on 2 x 12

## The questions

1. When a region is cut off and then loses power, are default Java clients back in time, with every promise kept? One machine can only imitate a network that drops packets, and the target names at least 2 x 12.
   `kestrel` cannot answer it: a region that is dark for 45 s outlasts its retention.
2. Did the cures for [the traced tails](tails-on-a-dozen.md) work? They should be known to before 2 x 48 is borrowed.

## The run

Commit 9978faf6, a default link with `--auto-failover=on`, `dozen` at 280 MB/s as in [the traced run](tails-on-a-dozen.md), with a retention of 200 s and three addresses of each cluster. Stock clients kept their defaults.
One run each, stock Kafka first, for 56 core-hours. [The drill's own tables](a-silent-dozen-tables.md) have every period. Hosts took 3 to 11% of the median broker's time, and up to 60% of the worst.

**The silent region's target is missed, and the check failed on the rejoin's time.** No other rule broke over 25 million records. The link never degraded before the failover, which was lossless.

**Stock Kafka had less to do, by a fault of ours.** The light groups' new connections named a made-up broker ID, which stock Kafka refuses and a following listener does not. So those groups read nothing there, and its brokers sent 110 MB/s for the link's 136.
That load never counted as started, so its period was entered by hand, and it was not checked. The fault is mended.

| Typical / slowest 1%, ms | Stock Kafka | The link | The limit |
|---|---|---|---|
| Carried, MB/s | 279 | 278 | Stock Kafka's |
| A stock producer's write | 32 / 211 | 143 / 1,270 | 92 / 271 |
| A commit, protocol 2 | 102 / 1,004 | 436 / 2,441 | 222 / 1,124 |
| The median writer: JVM, kernel, disk, host, idle, % | 32, 13, 0, 5, 45 | 34, 13, 0, 3, 39 | |

| s: half / 90% / the last | First switchover | Second | The silent region, from its last answer |
|---|---|---|---|
| The limit | 0.39 | 0.39 | The lease's 4, and 0.27 |
| **Flip time** | **5.9** | **3.6** | **60.0** |
| Open | 1.5 | 1.0 | About 4.5 |
| A partition acknowledges a write | 2.6 / 3.2 / 3.6 | 1.7 / 2.0 / 2.6 | 5.4 / 10.3 / 31.0 |
| A group reads | 2.5 / 3.4 / 3.9 | 1.6 / 2.5 / 2.7 | 5.5 / 9.8 / 30.3 |
| A transactional producer is across | 3.5 / 4.5 / 5.9 | 2.4 / 3.1 / 3.6 | 10.1 / 10.8 / 60.0 |
| Until 90%, the median new writer: JVM, kernel, disk, host, idle, % | 49, 9, 0, 4, 34 | 39, 11, 0, 1, 45 | 35, 10, 1, 1, 51 |

The traced run's switchovers took 30 and 14 s, on a harsher draw and with flight recordings. So the gain is not [the cures'](tails-of-a-flip.md) alone.

## The silent region

East was cut off from every other machine, lost its power 3 s later, and came back after 49 s. Its logs kept what was not synced. The standby called 214 clients at the opening. Nine in ten of each kind were back within 11 s.

| The last | What the trace shows |
|---|---|
| 1 of 11 probes, 31 s | It pushed telemetry to the standby each second, and was given a new subscription at the opening. Then it was quiet for 20 s, and never bootstrapped again as the other ten did. It waited out its request timeout |
| 1 of 8 groups of the consumer protocol and 1 or more that resume, 30 s | The same timeout, by its length. Not traced |
| Transactional producers | All 125 bootstrapped again. The last of protocol 1 took 22 s, and one of protocol 2 over 30 |
| The transactional pipeline, 60 s | Not logged. The target for a commit is 40 |
| A light group, 30 s | Nobody calls those, and they have the short timeouts. Not traced |

## The rejoin

It had 23 GB to copy, and did not end within the drill's 120 s. Two slow followers were gone round, sound brokers took in 300 MB/s, and **eleven of twelve were level after 40 s.**
The twelfth was two thirds idle. Its source lost 60% of its time to its host, and gave it only 9 MB/s more than the load. Its hottest partition fell further behind for 110 s. Nothing goes round a slow broker of the writer.
