# Where the time goes: 2 x 12 on slow machines

Commit 8c9884e5, a default link, `dozen` by `bench/machine`, with BBR, no TLS and `TRACE=1`. [The questions](push.md#questions-for-separate-machines) came first. One run each, stock Kafka first, on the same machines, for 89 core-hours.
[The drill's own tables](dozen-on-slow-machines-tables.md) have every period.

**This draw was harsh.** Hosts took 15% of the median broker's time, and 50 to 65% of three brokers'. **Stock Kafka itself carried only 438 of 500 MB/s.** So no figure compares with [the last visit's](protected-at-full-load.md).

- **The link never degraded before the failover,** in nine minutes from a cold start, through a stutter and two switchovers. The failover was lossless.
- **[The check failed](#the-check).** Nothing acknowledged was lost or doubled over 70 million records, but the pipeline fell behind retention and the rejoin took too long.
- **A write's time is set by slow brokers of the writer,** which nothing goes round. [Pushing](push.md#on-separate-machines) does not change that.

## Steady running

| Typical / slowest 1%, ms | Stock Kafka, 75 s | The link's first 60 s | 2 min later | 4.5 min later | The limit |
|---|---|---|---|---|---|
| Carried, MB/s | 438 | **377** | 493 | 414 | Stock Kafka's |
| A stock producer's write | 179 / 4,817 | 733 / 9,044 | 352 / 6,324 | 489 / 9,437 | Stock Kafka's and 60 |
| A light producer's | 3,424 / 18,743 | 29,753 / 140,509 | 10,289 / 266,338 | 33,030 / 268,435 | |
| A commit, protocol 2 | 803 / 6,881 | 3,293 / 12,190 | 2,359 / 10,289 | 3,015 / 14,746 | |
| The median writer: its JVM, kernel, disk, host, idle, % | 24, 13, 1, 15, 35 | 29, 12, 1, 18, 34 | 31, 17, 1, 7, 37 | 28, 15, 1, 9, 43 | |
| The median standby | | 23, 12, 1, 15, 46 | 25, 14, 3, 13, 41 | 22, 14, 3, 5, 54 | |
| The median broker's stages: the writer's replication | | 107 / 1,560 | 108 / 1,641 | 137 / 2,683 | |
| From there to the receipt; the floor is 60 | | 147 / 2,134 | 110 / 477 | 93 / 363 | |
| Of that, the standby's replication | | 28 / 1,574 | 18 / 221 | 11 / 92 | |

Light producers are timed from their schedule, so theirs is a backlog that grew while less than 500 MB/s was carried. Stock Kafka's had 75 s to grow.

- **Machines mostly waited, for the slowest.** Once the standby's slow brokers were gone round, its part of the slowest 1% fell from 2,134 ms to under 500. The writer's replication stayed at 1.6 to 2.7 s.
  Broker 15, whose host took 53%, needed 780 ms as a leader and 546 as a follower.
- **A follower's fetch spends most of its cycle outside the leader.** Stock leaders served 230 a second to 11 followers, so a cycle was 48 ms, of which the leader had 8. The rest is the follower and the tunnel, which was not timed apart.
- `status` said that producers were held back at every look.

## Slow brokers

| Broker | Gone round | Was it slow? |
|---|---|---|
| 19 | As a follower, three times | Yes: its host took 50 to 65% |
| 26 | As a follower, once | Yes: 580 ms as a follower, against about 30 |
| 15 and 10, once east was the standby | As followers | Yes: 15 lost 50%, and 10 took 641 ms against 139 |
| 27, three times; 18, once | As leaders | [Probably not](bugs/sound-leader-bypassed-for-its-writer.md) |
| 18, frozen for half of every 200 ms, for 45 s | **No.** 19 and 27 were out already, and such a stutter [may be too mild](round-a-gray-broker.md) | `status` named it. The link stayed level, and writes took 401 / 8,454 ms, as before |

So this run does not show the rule at work on a stutter. `status` also named 20, 23 and 6 as slow leaders, and one line as full; whether they were is not known.

## Flips

Seconds from the order, as half / 90% / the last. The limit is three round trips or one, and stock Kafka's slowest 1% of writes.

| | First switchover | Second | Failover, 6 s after a kill |
|---|---|---|---|
| The limit | 5.0 | 5.0 | 4.9 |
| **Flip time** | **33.9** | **30.3** | **19.2** |
| The final point | 3.0 | 3.5 | |
| Open; of that, settling | 6.8; 3.0 | 6.3; 2.2 | 2.7; 2.0 |
| A partition acknowledges a write | 8.7 / 10.2 / 19.2 | 7.8 / 9.1 / 14.1 | 3.0 / 5.0 / 14.6 |
| A group reads | 8.0 / 10.3 / 33.9 | 8.0 / 8.7 / 26.7 | 3.4 / 4.1 / 11.6 |
| A transactional producer is across | 10.1 / 15.5 / 32.0 | 8.7 / 11.3 / 30.3 | 6.5 / 12.8 / 19.2 |
| The old writer follows | 20.2 | 22.9 | |
| Until 90%, the median new writer: JVM, kernel, disk, host, idle, % | 35, 9, 1, 6, 47 | 23, 10, 3, 4, 54 | 29, 14, 1, 5, 44 |

Machines were half idle. The final point and the settling each wait for replicated writes on every broker, which took seconds on the slow ones. Why the last clients were last was not traced;
offset commits took over 20 s in the slowest 1% of steady running too, and 10 s on stock Kafka.

**The rejoin, with 49 s of backlog, did not end under load.** `partitions` took 53 s. After 120 s the drill gave up on it, with six partitions yet to be replicated. It followed after 145 s and was level after 152, both once the load had stopped.

## The check

| Rule | Times | What I found |
|---|---|---|
| `pipeline-exactly-once` (P5) | 3,816 | Six gaps in four input partitions, which add up to that count. The pipeline ran two minutes behind, and each skipped record was at least 95 s old by then, against a retention of 90. Both clusters' watchers had read them all. It is [the known fault](bugs/readers-fall-behind-at-full-size.md) |
| `steps-done` | 1 | The rejoin. So `lost` and the exports did not run, and the drill did not count east as rejoined |
| `read-before-expiry` | 7 | East's watcher, after that rejoin began. Other readers had seen each record |
| `clients-resume` | 1 | One transactional producer committed nothing for a minute after the first switchover. **Not traced** |

Pushing was on for three minutes, which ended two minutes before the first flip. Stock Kafka's run was not checked.

## For the next run

- Look at stock Kafka's rate before going on. If it is overloaded, lower the rate for both, or backlogs hide every gain of tens of milliseconds.
- Stutter a broker harder, and while none is out.
- The check took 2.5 minutes on one machine.
