# A synchronous link on separate machines

## The question

One machine cannot run 2 x 48 brokers with 12,000 partitions, and there the slowest of 96 sets every tail. At a low rate:
does a synchronous link become level and stay so, is any sound broker [fenced early](a-dead-standby-broker.md), what do writes cost, and are a switchover and a failover lossless, and how long?

## The rig

2 x 48 brokers of four virtual cores in three racks, one controller a side, and 12 load machines of eight cores. The sites were 60 ms apart, and the clients about 2 ms from both. Only the witness had TLS.
It ran `bench/node` and the drill's `kestrel` at 100 MB/s and 20,000 records a second, with seed 1 and nearly two minutes of warm-up. Traffic passes tunnels that use the machines' cores.
In one sample, with probes, the median broker was about 77% busy on the writer and 59% on the standby, and hosts took up to 32% of a machine's time. So these are **not** the conditions of the targets.

Three runs on one set of machines took 274 core-hours. The first, at 5704bbc7 with `SlowMetadata`, was ended unchecked when it found [a bug](bugs/deposed-leader-calls-the-writer-short.md).
The other two are at 2663f567 with that mend and the fencing's guards. Stock Kafka was not run.

| One run each | Synchronous | Asynchronous |
|---|---|---|
| `produce_p99_ms`; `commit_p99_ms` | 553; 2,415 | 187; 515 |
| `lag_ms`; `recovery_point_age_ms` | 187; 3,940 | 313; 2,728 |
| Switchovers: flip time, s | 8.8, 6.1, 13.1 | 5.0, 3.6 |
| Their last write; the command | 4.7, 4.2, 4.5; 3.1 to 3.2 | 3.1, 3.3; 3.3, 2.6 |
| `switchover_write_gap_s` | 3.9 | 2.6 |
| Failover, 5 s after a kill: the command; last write; last transaction; last read, s | 1.9; 3.4; 4.4; **17.3**, with a median of 2.0 | Not run |
| Its verdict | Lossless, with no flag. No acknowledged record was lost | |
| Rejoin, s | 20.4 | |
| Records checked, millions | 24.3 | 8.5 |
| The check | **Failed `read-before-expiry`,** and no other rule | Passed |

The old writer was away for 82 s, and retention is 45 s. In the eight of 322 cases that were printed, its own watcher missed records that other readers had. The run was not repeated.
Why a light group needed 17 s after the failover was not traced.

## The answers

- **It becomes level,** and making 12,000 partitions degraded it in neither run. The load's start on cold brokers degraded it twice in each, for 20 and 30 s in all. It then stayed level for about two minutes.
- **It does not stay level.** All five switchovers degraded it within 3 s of the open, and it fell back one to three more times. It was level again after about 37, 18, 36 and 13 s, and once not within 41 s.
  With the probes on it also degraded with no fault, twice within a minute. A restarted standby broker degraded it for 15 s. Between the warm-up and the failover of the second run, which had two switchovers and two faults, 21 of 57 looks found it degraded.
- **No sound broker was fenced early.** The [dead ones](a-dead-standby-broker.md#figures) were, if the link was level.

Every time the reason was one topic partition that had waited too long. Which limit it passed, and where the time went, was not traced. With a p99 of 0.55 s, the worst of 12,000 is never far from 1 s.

## What to do next

1. Have the reason name the limit, the wait and the copy's leader. Then trace the seconds after a switchover, where a new leader has 3 s and the old writer's rejoin took 4 to 5.
2. A return was often undone within a second. Holding again changes the load, so 2 s of keeping up while degraded may prove too little.
3. Repeat on brokers of eight cores, beside stock Kafka, and try `--degrade-after 3s`. Neither was run, nor any rate above 100 MB/s.
