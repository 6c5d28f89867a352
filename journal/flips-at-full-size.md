# Flips at full size

## The questions

One machine cannot run 2 x 48 brokers, and a flip there waits for the slowest of 96. With 12,000 partitions, 20,000 producers, 3,000 groups and 500 open transactions on a default synchronous link:

1. Run A: do the promises hold through an unclean election in every partition, failovers and switchovers? How long do those, a rejoin and each command take, and where does the slowest client's time go?
2. Run A2: do default producers come back sooner if they keep their sockets to the standby? Does the election pass once the check has the disks' tears?
3. Run B: the same on the frozen code. Do second addresses get default clients out of a silent region? What about 50,000 partitions, and 2 GB/s?

## The rig

A machine for each broker, three racks, one controller a side, `bench/node`, BBR, and no TLS but the witness's. The sites are 60 ms apart, and the clients 2 ms from both clusters.
The load is the drill's `kestrel` at 20,000 records a second, plus a probe to each partition every 0.5 s, which the times include. 200 producers, 100 groups and the transactional producers are stock Java clients with default settings.

| Run | Commit | Virtual cores a broker | MB/s | Machines |
|---|---|---|---|---|
| A | b259e5a9 | 6 | 100 | The quickest 98 of 110. The writer's median broker was about 60% busy, and the 11 load machines 70% |
| A2 | ef67d2a8 with the kept socket | 6 | 4 | Not picked. 64 to 67% busy |
| B | 78162ab5 | 8 | 100; the election 10 | Not picked, with 17 load machines |

Hosts took up to half of some machines' time, and traffic passes tunnels that use the machines' cores. All runs took 819 core-hours, of which about 55 were an idle cluster.
**Stock Kafka was not run, so p is not known.** In B a synchronous write's p99 was 265 ms, and a commit's 660. Tiered storage was taken out after B's commit.

## The promises

| Run | What happened | The check |
|---|---|---|
| B | An automatic failover, a rejoin, four switchovers, a late failover and a rejoin | **Every rule held,** over 14.3 million records and 135,000 transactions. Both failovers were lossless |
| B | An unclean election that tore all 12,000 partitions | P1 to P7 held over 3.2 million records, and `verify` agreed. **It failed `clients-resume`** |
| B | 50,000 partitions: two switchovers and a late failover | P1 to P7 held. **It failed `rate-delivered`,** with 92 of 100 MB/s |
| B | The silent region; 2 GB/s | Not checked |
| A2 | Three failovers with rejoins, and the election | **Failed `clients-resume`, and `suffix-quarantined`** since no export was recorded after the election |
| A | Four switchovers, two failovers with rejoins, and the election | **Failed seven rules.** All the cases that were printed come from the election or after it |

Up to 100 MB/s no link degraded without a fault, at a cold start or in any of the ten switchovers.

### What the election needed from the rig

A noted the election by hand, and its watchers stood in for a last reading. The check then cannot excuse the transactions that Kafka leaves hanging when an election takes their markers.
Four partitions were traced. In three, the writer's own watcher had resumed one offset past the point where the histories part, and the standby's had not. In the fourth a hanging transaction kept both committed watchers from reading the new history. The rest were not traced.

A2 and B set `retention_s = 0`, copied the stopped brokers' disks, and gave the timeline `ReplicaLog.tears` of them. B also recorded both quarantines. That is what the drill does on one machine, and **`drill fault` can do neither:** two throwaway programs did.

`clients-resume` fails, in the cases printed, for the stock groups with `auto.offset.reset=none`. Their client keeps one truncation error at a time, logs "Discarding error validating positions" for those of its other leaders, and then needs minutes to get through them all.
That is read from the client's source and logs, and was not shown on stock Kafka. Their settings were not changed to make the rule pass.

The shards of `drill load` now wait for each other before they take the logs' ends (`Meeting`), and `suffix-reported` did not fail again. A second model read that change. A second load with the same prefix would not wait.
An earlier run's slow light groups probably came from its 48 shards, which give one shard the first partitions of many topics. These runs used prime numbers.

## The targets

Seconds. Each figure is one flip.

| Figure | Target | A | A2 | B | |
|---|---|---|---|---|---|
| `switchover_s` | 1 + p | 6.0, 5.0, 3.5, 3.9 | | 4.1, 3.2, 3.4, 2.6 | Missed |
| Every broker has its lease | | 1.4, 1.5, 0.9, 1.1 | | 1.1, 0.9, 1.2, 1.0 | |
| The last write | | 4.0, 3.4, 2.4, 2.5 | | 2.9, 2.2, 2.7, 2.0 | |
| `switchover_write_gap_s` | 0.5 + p | 4.0 | | 2.85 | Missed |
| `failover_late_s`; every broker's lease | 1 + p | 3.6; 0.56 | 5.9 | 2.1; 0.52 | Missed |
| `outage_s`, with a lease of 4 s | 5 | **58.5** | 7.8; 17.6 with clients 60 ms from the dead region | 7.7 | Missed |
| `metadata_requests_per_client` | 30 | 10 | 10 | 10 | Met |
| `unclean_truncated_s` | 3 | 6.9 | 3.8 | 3.4 | Missed |
| `rejoin_s`, 60 s after the death | The backlog + 3 | 12.0, 14.1 | 11.0, 7.6, 9.1 | 9.4, 10.1 | Missed: A2 had almost no backlog |
| A command's start | 0.15 | 0.52 | 0.73 | 0.56 | Missed |
| 50,000 partitions: switchovers; late failover | Double | | | 7.6, 11.7; 12.0 | Missed |
| A silent region, default Java clients | 60 | | | Over 115 | Missed |

The late failovers of A and B followed switchovers, so their clients still had sockets to the standby. A2's did not.

| Command | A | B |
|---|---|---|
| `status`; `check`; `link export` | 1.0; 0.9; 0.7 | 0.8; 0.8; 0.6 |
| Dry runs: switchover; failover | 1.5; 1.0 | 1.1; 0.9 |
| `lost` after a lossless failover; `quarantine export` | **12.5**; 2.5 | **13.8**; 2.5 |
| `verify` | 27.7, for the last 30 s under load | 10.7, for 3.2 million records |

Why `lost` takes so long with nothing to report was not traced.

## Where the time goes

A switchover's floor is 0.22 s plus one write to every partition. In B, from the order:

| Until | s |
|---|---|
| The standby has the final point, which waits for markers and for the last records | 0.5 to 0.7 |
| Every broker has its lease | 0.9 to 1.2 |
| The median partition has acknowledged a write, which needs the old writer's first receipt | 1.4 to 1.9 |
| The last partition | 2.0 to 2.9 |
| The last transactional producer, and the last light group | 2.5 to 4.1 |

No single step dominates, and the last client is another each time. The 67 stock groups that have members all read within 1.7 s. Single slow partitions and transactions were not traced.
An outage is the lease of 4 s, 0.8 s until every broker of the standby has its own, and then 3 s of clients' backoffs and first requests.
In A's election, the 16 brokers that led everything had just started and were 85 to 90% busy, and the brokers logged 1.9 million refusals for too few replicas.
With 50,000 partitions the standby had the final point after 1.4 and 2.5 s. The writer was then 72 to 88% busy, with a probe to each partition every second.

## The socket to the standby

In A's outage the standby opened after 4.9 s, but the median producer of transaction version 2 needed 47 s, and the slowest tenth of plain ones over 48. The standby held their look-ups for 3 s, and hung up just before the failover.
A Java client then tries one broker a second, the least recently dialled first. These knew 48 dead brokers and one live one, since they had last asked while that region was down.
[The cure that was written down](many-dead-brokers.md#keeping-the-socket-to-the-standby) had been lost with the shelved 0.4.0. My first guess, that entry's race between dials, was wrong at 2 ms.

| Option | Verdict |
|---|---|
| Hold for 4.6 s | Covers only an automatic failover, and slows everyone behind a cut line |
| Answer from the last view, as 0.4.0 did | A new client would learn a silent region's leaders, and be stranded there |
| List all of a dead region's brokers | Each silent one costs a new client 10 s |
| Answer with a retriable error and no brokers, up to ten times | Chosen. The client learns nothing, and asks again on the same socket |

Only the last was built. It is for running Java clients that dialled the standby; their requests' numbers tell them from new ones. A list of topics or brokers is never answered so, since it would look empty.

| A second region dies within five minutes of the first's return | Before (A) | After (A2) |
|---|---|---|
| The last transactional producer, s | 58.5 | 7.8 |
| Plain stock producers: the median; the last | 9; 56 | 5; 21 |

Those runs also differ in machines and rate. With clients 60 ms from the dead region the last plain producer took 44 s, which `outage_s` does not count. It must still find the one live broker once.
In B clients knew all 48, and the last took 7.5 s. `cases/flips/socket_to_the_standby.py` fails without the change.

## A silent region

The writer was cut off from everyone, with automatic failover on, at 20 MB/s. Each broker's name had its own address first, and one of the other cluster's second. The standby opened after about 5 s. No run without second addresses was made beside it.

| Default Java clients | Back after, s |
|---|---|
| 200 producers | 9 to 21 |
| All 12,000 partitions, by the probes | 30 to 31 |
| 100 groups | 30, and a few 60 |
| 500 transactional producers | **Only 68 had written after 115** |

A transactional producer has open sockets to many brokers. It sends its look-up of a coordinator and its Metadata request on two of them, waits 30 s, and takes the next two. It dials nothing meanwhile, so a second address cannot help.
With 48 sockets that would last about 12 minutes. **Those producers need the short timeouts.**

## 2 GB/s

One run, with defaults, 41 load machines, 400,000 records a second and a retention of 45 s. The link degraded 4 s into the load's cold start, and **had not returned 280 s later.**
Brokers slowed their producers 70 times, in vain: the rate fell to about 1,820 MB/s for a minute, and a write's p99 rose to 5 s. Afterwards clients got the whole rate, with writes of 150 ms at the median and 1.2 to 2.1 s at p99.

Retention overtook copies 307 times, and a switchover was refused since a partition was not being mirrored. No disk filled. The five machines that resent most TCP segments were all writers, and four of them said that slowing would take too long.
That points to the line and the machines, but does not prove it. [The earlier 251 s](rate-on-separate-machines.md) were on picked machines, after `--degrade-after` had been raised for a while.

## Not run

Stock Kafka, TLS, three controllers, `kestrel-stock`, a lease of 2 s, a fault in mid-flip, a silent region with the documented settings, replaced consumers, librdkafka, and any rate between 100 MB/s and 2 GB/s.

## Left, in order

1. Return to level at a high rate. First find the highest rate at which a default link does.
2. Measure a second region's death again, now that [producers are told of its return](bugs/producers-knew-one-returned-broker.md).
3. Give `drill fault` the disks' tears and an export, and show the stalled consumers on stock Kafka.
4. `lost`, the rejoin's fixed 7 s, and the final point with 50,000 partitions.
