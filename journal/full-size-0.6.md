# Where the time goes: full size, with the new rules for protection

Commit ad4cfd36, a default link, the `kestrel` profile by `bench/machine`: 2 x 48 brokers at 2 GB/s, with a retention of 90 s, BBR, no TLS, and `TRACE=1`. [0.5.1's run](full-size-0.5.1.md) had the same sizes.
One run each, stock Kafka first, on one draw of machines. The link ran for eight minutes after its warm-up, not the ten that the target asks for. [The drill's own tables](full-size-0.6-tables.md) have more.
**This draw was kinder:** hosts took 2% of the median broker's time, against 15 to 22%. But two standby brokers lost 59 and 43%. Stock Kafka did not use the standby's machines, and its worst lost 38%.

**The targets are missed.** The link degraded once with no fault, carried 90% of stock Kafka's rate, and [the drill failed](#the-check). 0.5.1 was degraded nearly all the time, and carried 59%.

## Steady running

| Typical / slowest 1%, ms | Stock Kafka, 90 s | The link, 180 s | The limit |
|---|---|---|---|
| Carried, MB/s | 2,010 | **1,813** | Stock Kafka's |
| A stock producer's write | 75 / 483 | 200 / 8,192 | Stock Kafka's and 60 |
| A light producer's | 672 / 2,900 | 889 / **213,910**; 118,489 at 90% | |
| A commit, protocol 1; 2 | 264 / 1,286; 254 / 2,073 | 1,065 / 6,291; 840 / 5,997 | |

| The median broker's time, % | Its JVM | Tunnel and kernel | Disk | Taken by its host | Idle | In / out, MB/s |
|---|---|---|---|---|---|---|
| Stock | 37 | 21 | 1 | 2 | 37 | 128 / 262 |
| Writer | 40 | 21 | 2 | 2 | 34 | 119 / 239 |
| Standby | 31 | 21 | 3 | 2 | 41 | 117 / 117 |

The median machine waits: a write spent 11 ms in the queue, 1 in its handler and 307 waiting for others. [By stage](protected-at-full-load.md#a-write-by-stage), the typical write is within twice the limit, and the tail is on the standby's side.

**The next limit is the gray broker of the standby.** The one that I looked at took in about 72 of its 126 MB/s. The link now waits for such a broker instead of degrading, so over a tenth of the light producers' writes fell minutes behind.
That those were the gray brokers' partitions is inferred. Nothing yet moves leaders off them, or takes them out of the in-sync replicas.

| Unprotected | For, s | Why |
|---|---|---|
| From the link's creation | 104 | [The witness, of one core, was swamped](bugs/witness-swamped-as-a-link-arms.md) for 85 s. The load's warm-up began meanwhile, and the link was level 6 s after the warm-up had ended |
| 93 s into steady running | 46 | [A copy stood still for 10 s on a gray broker](bugs/gray-standby-leader-degrades.md). The link held again after 22 s, and levelling took 23 |
| Through both switchovers, and a standby broker's death | 0 | The longest write after that death took 42 s, but it took 46 in steady running. So its stall cannot be read from this run |

## Flips at 2 GB/s

Seconds from the order, as half / 90% / the last. 0.5.1's were at a quarter of this rate.

| | First switchover | Second | Failover, 6 s after a kill |
|---|---|---|---|
| The limit: three round trips or one, and stock Kafka's p99 for a write | 0.66 | 0.66 | 0.54 |
| **Flip time** | **22.0** | **40.0** | **18.2** |
| The fence; writes go on until then | 4.1 | 2.7 | |
| Open | 5.6 | 3.6 | **1.0** |
| Each broker has synced its logs | | | 0.71 / 0.74 / 0.82; 0.5.1's last took 6.0 |
| Each old writer's copies are aligned, from its own turn | 0.9 / 1.1 / 1.8 | 0.9 / 0.9 / 1.2 | |
| A partition acknowledges a write | 6.5 / 7.1 / 14.7 | 4.6 / 5.0 / 12.3 | 1.4 / 2.0 / 9.6 |
| A group reads | 6.6 / 7.2 / 9.5 | 5.3 / 6.0 / 40.0 | 1.6 / 2.4 / 18.2 |
| A transactional producer is across | 7.5 / 10.0 / 22.0 | 5.0 / 6.8 / 10.7 | 4.4 / 8.2 / 12.8 |
| From the opening until the old writer follows | 22 | 14 | |
| Until 90%, the median new writer: JVM, kernel, disk, host, idle, % | 43, 17, 1, 1, 36 | 42, 18, 1, 1, 38 | 44, 21, 1, 1, 33 |

| Why the last were last | |
|---|---|
| Before the fence | The switchover's check took 3.6 and 2.4 s, probably to drain the partitions that were behind |
| Partitions | The new writer held their writes: [the trace](last-clients-of-a-flip.md). The same partition, `drill-ledger-15-3`, was last in both switchovers |
| Groups | The same light group was last in the second switchover and the failover. It also never read two of its partitions to the end. The other two kinds give 12.3 and 12.8 s |
| The old writer's following | Its first usable recovery point, whose rounds stood still or were barred |
| The failover's sync | The last machine lost nothing to its host, and 9% to its disk. Every broker had synced ahead within 2 s of the kill |

**The rejoin, with 45 s of backlog, took 93 s to `FOLLOWING` and 108 to `LEVEL`.** `retire_transactions` took 2 s and `partitions` 7, against 0.5.1's 13 and 11. The other 80 s were catching up to a point, the last 30 for under 80 partitions.
The median broker took in only 173 MB/s, against the load's 127, and was a third idle. `lost` and both exports then took 22 s together, against about 110 on 2 x 12 before `lost` used the index.

## The check

The failover was lossless. Over 210 million records and 107,000 transactions, nothing acknowledged was lost, doubled or torn. **But four rules broke,** as readers fell behind the retention of 90 s.

| Rule | Times | What I found |
|---|---|---|
| `pipeline-exactly-once` (P5), `pipeline-at-least-once` (P3) | 22,867; 13,938 | All of them are gaps in the two busiest input partitions, where the pipelines ran up to 124 s behind. Each skipped record was at least 95 s old when they passed it. The counts match exactly. The checker does not excuse expiry here |
| `read-before-expiry` | 9,433 | Retention overtook groups. The drill cannot vouch for those records |
| `clients-resume` | 7 | Four light groups never read some partitions to the end. **Not traced** |

Stock Kafka's run was not checked, so it is not known whether its readers keep up. A pipeline takes at most 1 MB of a partition in each round, and its rounds wait for writes that took seconds here, so the link's tail is the likely cause.

## For the next run

- Give the witness four cores, and start the load only once the link is level: `check` also passes on a degraded link.
- Retention cannot be much longer on disks of 32 GB, which were about 80% full.
- The records take 4 GB a minute, or 1.2 when packed by gzip. The check took 8 minutes on eight cores, and needs no other machine.
