# Mirroring against its floors, in 0.4 (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. Its [stream](the-writer-paces.md) was ported to 0.5.0.

[The cause and the design](the-writer-paces.md) are on their own page. Unless a table says otherwise, these are 2 x 48 virtual machines of four cores, 60 ms apart, with the `kestrel`
profile at 100 MB/s and its probes. **Each column is one run, on another set of machines,** which differ by more than some of the gains. Profilers ran on four brokers, the drivers among them.

"Sampled" figures come from two consumers of 240 partitions, one on each cluster: the time between their reads of a record, in windows of 5 s.

## The runs

| | Stock Kafka | 0.3.0, [earlier](separate-machines-0.3.md) | A: e5f052c | B: 5f36757e with 26b7f3d6 |
|---|---|---|---|---|
| What happened | Nothing, for 80 s, on A's machines | A switchover | Two switchovers, an unclean election | Three switchovers, a late failover, a rejoin |
| `lag_ms`, the worst partition's p99 | | 9,494 | 652 | 1,543 |
| `recovery_point_age_ms`, p99 | | 6,484 | 5,726 | 2,656 |
| Produce; commit, p99, ms | 164; 477 | 412 | 380; 1,127 | 540; 1,861 |
| Switchovers; their write gap; the late failover; the rejoin, s | | | | 10.0, 7.0, 9.1; 3.0; 8.0; 30 |
| `commit_wait_s`; `metadata_requests_per_client` | | | | 10.2; 10 |
| Records that the failover lost | | 196 and 5,752 in other runs | | 41 |
| Cores of a writer's broker, steady | 1.92 | | 2.07 | |
| The check | | Held | **Failed**, see below | Held, see below |

The targets are 60 + p for lag and 150 + 2 p for the age, where p is stock Kafka's 164 ms. **Both are missed.** Twinlog's produce times include the cold brokers after each flip, and stock Kafka's do not.

- **A failed P1, P5 and two rules for clients,** in every sample after its unclean election. That was caused by hand, so the checker had no disks from which to excuse the tear. In four of the 417 reports of P1 that were traced, the
  standby's reader had read the new history from the tear's start and the writer's reader had not. The others were not traced. B repeated the election after its check, and `verify` found the clusters equal from before it on, in all 12,006 partitions.
- **B first failed `no-reread-below-commit`,** for commits from 1 to 2 s before the region was killed. The kill had not been noted, so the checker counted from the command, 5 s later. With it added to the timeline, every rule held over 15.3 million records.
- **In B's first attempt 4 of 96 brokers ended at their start.** The recovery point's hooks were installed before the services that they use existed. That is mended, and has no test.
- **In A a witness of one core never got out of its TLS handshakes:** 139 new connections a second, each abandoned before it was served. It was replaced by a larger one.

## Lag

| Step | Floor, ms | Measured | Cause |
|---|---|---|---|
| Sampled p50, steady | 31 + local replication | A 51; B 40 to 51 | The pause of up to 9 ms, and queues of brokers that are 65 to 85% busy |
| Sampled p99, steady | | A 170 to 220; B 200 to 410 | Not split by stage. Stock Kafka's own write has a p99 of 164, and collectors pause for 20 to 75 ms. B had two standby machines that lost 25 and 39% of their time to their hosts |
| The first 5 s after a switchover, p99 | | 3,100 to 3,900 | Mirroring starts only after the old writer has raised its epochs |
| The next 5 s, p50 / p99 | | 53 to 77 / 180 to 940 | Cold compilers |

## The point's age

| Step | Floor, ms | Measured in B | Cause |
|---|---|---|---|
| Sampled p50 / p99, one direction | 40 | 280 to 370 / 1,100 to 1,500 | A commit waits for the slowest of its partitions and of those before it, so the tail of the lag is the point's median |
| The other direction | 40 | 570 to 1,270 / 1,400 to 2,800 | That standby's driver was 97% busy, and a pass took 0.3 to 1.1 s. Beats and passes take about 0.6 of a core there |
| After a switchover | | Up to 8 s, for 10 to 15 s | The first point needs a round, on cold brokers |

After B's second switchover the driver asked for a round again and again, for barred partitions, until the failover 50 s later. Each held commits for half a second. The cause was [a copy that deletions kept overtaking](reading-0.4.0.md#rounds-for-barred-partitions).

## An unclean election in all partitions

| Floor | 0.2.1 | A | B | Cause of what remains |
|---|---|---|---|---|
| Target 2 s | 12 s | 19 s or more | 11 s | The standby's controller is still 70 to 100% busy for 6 s, with a note for each follower and a new epoch for each partition |

A ran under the drill's load, and B with idle clients, so the gain is not all the change's. B's controller logged no slow event, and A's 350.

## 2 GB/s

One run at 9ef523b8, on 2 x 48 machines of eight cores with the kernel's default buffers. 48 stock producers offered 400,000 records of 5 KB a second to 12,000 partitions. There were no groups and no transactions, and nothing was compared.

| | Measured | Cause |
|---|---|---|
| What the writer acknowledged | 1.8 GB/s, with a produce p99 of 30 to 50 s | Hosts took up to 40% of some machines' time |
| Sampled lag, p50 / p99 | 80 / 1,000 to 4,200 ms | The worst samples came from the standby's machines that lost most |
| The worst partition | 45 s and growing; **a switchover was refused** | Not traced. Slow followers park a backlog, and answers still shrink under any delay over 750 ms |
| A standby broker's CPU | About 3 cores for 38 MB/s, 8 times the floor | About 80% is Kafka's replication to 47 followers, at 3,100 fetches a second. The feed took 0.4 |
| Serving the stream | About 0.3 of a core | Half is sending |

`check` showed `small-socket-buffers` until more connections had opened. Whether 2 GB/s holds on machines that carry it is still not known.

## Not done

| | Measured | Why not |
|---|---|---|
| The metadata log (target: a tenth) | 73 KB/s at this size, nearly all of it the point | A denser encoding might give a third. A tenth needs the point [out of that log](point-age-and-idle-cost.md) |
| An empty broker (target: 1.5 times stock) | 71 to 128 ms/s on an overloaded machine | The stream is 1 to 3 of that. The rest is spread over leases, beats and a dozen polls, none over a tenth |
| Fewer followers, or feeding them from the received buffer | | Not built |

The new stream was [timed on one machine](feed-costs.md#the-writers-stream) afterwards, against 0.3.0.
