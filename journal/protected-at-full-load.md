# Does a default link stay protected at full load?

## The questions

[0.5.1](full-size-0.5.1.md) did not, on 2 x 12 or on 2 x 48. One machine cannot show why: it has no host that takes half of one broker's time, and no line that loses packets.

1. On 2 x 3 small machines: do the scripts work? Several nodes on one machine would share `bench/node`'s ports.
2. On 2 x 12, the smallest size that showed the degrading: does the link stay protected at 500 MB/s, through two switchovers, a standby broker's death, a failover and a rejoin? What share of stock Kafka's rate does it carry?
3. In the same run: in which stages do a write and a commit wait? Why do consumers' fetches spend 8 to 25 ms in a handler? What do the last clients of a flip wait for?
4. Only if 2 x 12 stays protected: does 2 x 48, at 2 GB/s?

The rehearsal found two faults of the scripts, both mended: a killed load could not be timed, and a growing file could not be packed. [The fourth answer](full-size-0.6.md) and [the last clients](last-clients-of-a-flip.md) have their own entries.

## 2 x 12 stays protected

Commit 02c53401: it has [the new rules for degrading](only-a-lost-standby-degrades.md) and [slowing](slowing-only-what-is-late.md), and syncs ahead, but levels and rejoins as 0.5.1 did.
The `dozen` profile by `bench/machine`, with `TRACE=1`, BBR and 60 ms between the sites. One run each, stock Kafka first, on the same machines.
**This draw was kinder than 0.5.1's.** Hosts took 4% of the median broker's time, and 31% at most, and stock Kafka was not overloaded. So the gain over 0.5.1 is not the code's alone.

**The link never degraded before the failover,** in five minutes from a cold start, and every promise held over 55 million records.

| 90 s of steady running; typical / slowest 1%, ms | Stock Kafka | A default link |
|---|---|---|
| Carried, of 500 MB/s | 502 | 505 |
| A stock producer's write | 53 / 293 | 210 / 1,368 |
| A write in a transaction | 239 / 909 | 795 / 3,195 |
| A commit, protocol 1; 2 | 168 / 741; 163 / 1,163 | 791 / 3,310; 623 / 3,113 |
| A group's commit of offsets | 52 / 228 | 183 / 1,122 |
| The median writer: its JVM, kernel, disk, host, idle, % | 41, 18, 1, 4, 34 | 40, 18, 2, 4, 33 |
| The median standby | | 35, 17, 3, 3, 41 |

| s from the order: half / 90% / the last | First switchover | Second | Failover |
|---|---|---|---|
| The limit | 1.55 | 1.55 | 1.43 |
| Open | 0.87 | 0.86 | 0.49, of which `sync` 0.11 |
| A partition acknowledges a write | 2.2 / 2.6 / 3.1 | 1.7 / 2.2 / 3.0 | 0.9 / 1.1 / 1.6 |
| A group reads | 2.1 / 2.2 / 2.7 | 1.7 / 2.3 / 3.9 | 0.9 / 1.1 / 1.5 |
| A transactional producer is across | 2.6 / 4.0 / **6.4** | 2.6 / 4.2 / **5.7** | 2.7 / 5.4 / **7.5** |

| Fault | What happened |
|---|---|
| A standby broker is killed | It was fenced after 0.7 s of silence. The longest write took 2.9 s, and the longest commit 4.5; steady running had 3.7 and 5.2 |
| One is frozen for 6 s | It was fenced after 1 s, and the link stayed level. But [some writes waited until it woke](bugs/writes-outwait-a-frozen-standby-broker.md) |
| A rejoin, with 31 s of backlog | 48 s to `FOLLOWING`, and 64 to `LEVEL`. `lost` then took about 110 s |

## A write, by stage

By `bench/probes/Stages.java`, over 15 s, for each append that it saw in every eighth partition.

| ms: mean / typical / slowest 1% | Stock, 2 x 12 | Link, 2 x 12 | Stock, 2 x 48 | Link, 2 x 48 |
|---|---|---|---|---|
| The writer's replication | 48 / 38 / 185 | 147 / 78 / 1,037 | 73 / 52 / 349 | 51 / 42 / 211 |
| To the standby's log; the floor is 30 | | 88 / 55 / 459 | | 77 / 42 / 978 |
| The standby's replication | | 44 / 25 / 382 | | 41 / 17 / 538 |
| The receipt's way back; 30 | | 38 / 37 / 73 | | 43 / 39 / 141 |
| All | 48 / 38 / 185 | 317 / 231 / 1,469 | 73 / 52 / 349 | 212 / 153 / 1,338 |

At 2 x 48 it ran for 10 s on every fourth pair of brokers. Queues, the handler and the answer add 2 to 5 ms.

- **Kafka's two replications are the largest part above the round trip:** 103 ms of the typical write on 2 x 12, and 59 on 2 x 48. The line's two ways add 32 and 21 to their floor. That is the case for pushing records, and the writer's side has twice as much to gain as the standby's.
- **Receipts are near their floor,** in the tail too. The tail is on the way to the standby and in its replication.
- The writer's replication was twice as slow as stock Kafka's on 2 x 12, and not on 2 x 48. One writer of the twelve lost 31% of its time in that run, against 16% in stock Kafka's, which may be all of it.

## A commit, by stage

| The mean on 2 x 12, ms | Stock Kafka | A default link |
|---|---|---|
| Each write, in the broker | 60 | 327 |
| `EndTxn` | 44 | 209 |
| `WriteTxnMarkers`, which the next transaction waits for | 47 | 241 |
| `AddPartitionsToTxn` a second, for each `EndTxn` | 10 | About 39 |

No step is slow by itself: each costs one replicated write. A commit of 0.6 to 0.8 s is three or four of them in turn, since the producer first awaits its last record, and under protocol 1 adds that record's partition before.
The many `AddPartitionsToTxn` are mostly retries while the last markers are written. So a commit gains in proportion to a write, and beyond that only from fewer steps.

## Consumers' fetches were never slow

0.5.1's writers showed 8 to 25 ms of local time for `FetchConsumer`, against stock Kafka's 0.4. On 2 x 3 it was 40 ms at 509 fetches a second, which is more than eight handlers have.
The standby's streams are such fetches. `Streams` takes them before Kafka's handler, which alone notes the end of local time, so their whole wait for records was counted as local.
With that noted, 2 x 12 shows **0.09 ms against stock Kafka's 0.08.** It was a wrong metric, and cost no time. Other requests that an interceptor answers late are still counted so.
