# Zero loss beside stretched Kafka, and on separate machines (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. [What a synchronous link costs](cost-of-a-synchronous-link.md) has the figures of 0.5.0.

Commit 07e9d5f. That commit still spread held answers, which 24b20dc removed.
Virtual machines with four cores a broker and two a controller or witness, no TLS, 60 ms between three sites, and clients about 2 ms from east.
Their traffic goes through tunnels that use their cores, and their processors can differ by a factor of two. So compare columns, and not with other pages.

No run lost an acknowledged record or commit of a zero-loss topic. Most targets of time were missed, and two faults of speed showed.

## Beside the peer

`bench/Writes.java` with default Java clients and 48 partitions. All clusters ran on the same 2 x 3 broker machines, and were measured in turn, in three rounds after a warm-up.
The asynchronous and the zero-loss topic were on one link.

The stretched cluster had a controller in each site, two replicas in each region and `min.insync.replicas=3`, also for the internal topics. All its leaders were in east.
Every cluster had `replica.socket.receive.buffer.bytes=-1` and TCP buffers of up to 32 MB. The number of fetchers was the default.

| Rounds 1, 2, 3 | Stock, one site | Asynchronous | Zero loss | Stretched |
|---|---|---|---|---|
| Produce at 20/s, p50, ms | 15, 16, 14 | 15, 14, 14 | 87, 79, 83 | 76, 76, 74 |
| p99 | 21, 24, 23 | 22, 21, 20 | 110, 100, 95 | 141, 138, 128 |
| At 1,000/s, p50 | 11, 12, 10 | 10, 10, 12 | 97, 84, 91 | 359, 358, 362 |
| p99 | 37, 26, 19 | 26, 26, 36 | 159, 120, 122 | 402, 410, 407 |
| p99 in a new client's first 10 s | 95, 102, 48 | 97, 95, 69 | 251, 133, 166 | 432, 431, 401 |
| A transaction of four records, p50 | 70, 95, 90 | 68, 73, 76 | 201, 162, 169 | 756, 720, 738 |
| p99 | 116, 133, 119 | 97, 103, 102 | 248, 211, 215 | 904, 816, 897 |
| One producer, MB/s | 54.2, 60.2, 41.8 | 57.8, 59.3, 54.3 | 30.1, 38.3, 34.9 | 10.4, 10.9, 10.7 |
| Eight producers, MB/s | 90.4, 110.1, 85.1 | 83.8, 98.6, 83.7 | 54.1, 61.4, 55.4 | 35.6, 37.7, 37.6 |

Eight asynchronous producers outran the mirror, which was 2 to 5 s behind when they stopped.

| Target | Measured | |
|---|---|---|
| Produce p99 within stock Kafka's + 90 ms, at 20/s | + 72 to 89 | Met |
| At 1,000/s | + 94 to 122 | Missed |
| A transaction's p99 within stock Kafka's + 210 ms | + 78 to 132 | Met |
| 90% of the asynchronous throughput | 52 to 65% for one producer, 62 to 66% for eight | Missed |
| Twice the stretched cluster's, one producer | 2.9 to 3.5 times | Met |
| Eight producers | 1.5 to 1.6 times | Missed |
| No more latency than the stretched cluster | Lower, but for the median at 20/s, by 3 to 11 ms | Met at p99 |

### Losing east

Under `outage 25`, east was cut off from everything and then lost its power. Both fresh clusters met the same fault at the same moment. Times count from the standby's last position.

**The stretched cluster needs an operator.** It elects leaders in west, but two replicas are fewer than three, and a write was refused with `NotEnoughReplicasException`.
Someone must lower `min.insync.replicas` on every topic, the internal ones included, and raise it afterwards. Here a script did so at once, so add a person's time. Twinlog got no order.

| Run | Client | Twinlog's failover, s | Its longest gap, s | Stretched: leaders; setting lowered, s | Its longest gap, s |
|---|---|---|---|---|---|
| 1 | Default | 4.4 | **Over 120** | 9.7; 29.8, after that trial write | No result in 166 s |
| 2 | Default | 4.4 | 46.9 | 10.0; 10.3 | 46.9 |
| 3 | [Short timeouts](../docs/clients.md#settings-for-a-silent-region) | 4.2 | 5.6 | 9.8; 10.2 | 13.3 |
| 4 | The same | 4.5 | 5.6 | 8.7; 8.9 | 14.3 |
| 5 | The same | Not kept | 5.5 | Not kept | 17.3 |

Every run with a result found all acknowledged records, and none twice. From run 2 on, the final read was given only west's addresses.

In run 1 the default producer wrote nothing more, and 17,222 sends failed. Its log was not examined. `Writes` printed a longest gap of 423 ms, since it counts only gaps that end.
So a default client misses its 45 s, and gains nothing from the quick failover. With short timeouts the 7 s are met.

## The drill on 2 x 8 brokers

Three controllers a side, 1,000 partitions, 2,000 producers, 300 groups, 50 transactional producers and 10 MB/s, with `zero_loss = block` and `auto_failover = lossless`.
Both seeds were chosen beforehand. Each run had, in this order: a real loss of power in a writer's broker and in a standby's, each restarted 18 s later; the line cut for 15 s;
the clock fault below; and the loss of the whole writer region's power. A rejoin and a switch back followed.

| | Seed 2501 | Seed 2502 | Seed 2502, receipts paced |
|---|---|---|---|
| Clocks | Each region 20 s ahead in turn | East 20 s behind, through its death | No fault |
| The dead region; clients' timeouts | Resets connections; default | Silent; short | Silent; short |
| The failover | Lossless, by itself | The same | The same |
| From the death to the first; median; last partition's write, s | 5.1; 5.4; 5.9 | 5.2; 5.5; 16.1 | 5.1; 8.4; 18.7 |
| Flip time, which transactional producers set, s | 46.7 | 27.8 | 25.5 |
| Zero-loss records checked, none lost | 929,775 | 819,877 | 873,092 |
| Acknowledged records lost on the other topics | 19 | 21 | 23 |
| Rejoin; retiring transactions, s | 91.7; 88.6 | 20.2; 7.3 | 21.7; 2.7 |
| Switch back: flip time; write gap, s | 17.7; 9.5 | 11.2; 5.1 | 8.0; 3.5 |
| `produce_p99_ms`; `commit_p99_ms` | 2,884; 4,346 | 2,740; 3,795 | 746; 1,835 |
| `lag_ms`; `recovery_point_age_ms` | 869; 1,137 | 8,253; 8,487 | 628; 594 |
| The longest zero-loss wait after the writer's broker died, s | 10 | 43, and 55 into the next fault | 31 |
| `commits_in_doubt` | 7 | 7 | 4 |
| **Failed:** `suffix-reported`; `undone-commit-reported` | 49; 3 | 216; 16 | 37; 13 |

Every other rule held, P7 included. The two of P6 fit the stated limit, that the rejoin cannot report what a loss of power took, which a drill run by hand cannot excuse.
Only the examples that the checker prints were read. `verify` ran after the first seed, and found the logs the same.
The third run was checked twice, because its folder was swapped by mistake during the first check.

The 5 s from a region's death and the 7 s for a silent one were missed. Seed 2502's `lag_ms` probably includes the rejoin's backlog or a fault; that was not traced.

### Receipts queue on a busy writer

With no fault, `status` said that zero-loss writes had waited 2 to 3 s, while nearly all partitions were level. The first guess was the standby's followers, but in the first run
a record of a plain topic reached the standby's readers 100 ms after the writer's, and within 400 ms.

The writers' sockets showed it. Two brokers, at 89% of their CPU, had 120 and 59 KB unread from the standby, and the others under 5 KB. A line of receipts sends a call
every millisecond, with up to 1,024 unanswered, and Kafka serves a connection's requests in turn. It is the loop that [the feed had](the-writer-paces.md), and only the line's timeout of 3 s bounded it.

The third run changed `Line` alone: it takes in all answers, and then rests for an eighth of the oldest unanswered call's age. Those two queues fell to 7 and 5 KB, and the p99s as in the table.
That is one run each on the same machines, and the third was calm for longer. What the change costs an idle pair was not measured; it can delay a receipt by an eighth of a round trip.

### One writer's broker can hold commits for half a minute

After its loss of power, `status` said that commits were stuck on the writer, and the recovery point of the transactional topics stood still. The transactions share partitions,
so [deferring](stuck-commits.md) spares none of them. The likely cause is a request for markers that waits its 30 s on a socket that nobody closed. That was not proven.

### Not explained

- The first rejoin was ordered while a broker was still recovering its logs, which ended 9 s later. Coordinators then finished in bursts, the last after 88 s. The later rejoins were ordered once every broker reported.
- The first run's transactional producers took a median of 31.5 s to resume. That fits their default timeout, since a client that waits for an answer sends nothing that could be reset.

The pacing of receipts was kept, as 7f2ec6c5. Its cost on an idle pair was not measured.
