# Where the time goes: 0.5.1 at full size

Commit 118dde69, a default link. 2 x 48 brokers of eight virtual cores in three racks, three controllers a side, 41 load machines, 60 ms between the sites and 3 ms to the clients. BBR, no TLS.
The load is the drill's `kestrel`. **One run of each, on one draw of machines, which were not picked.** Their hosts took a median of 15 to 22% of each machine's time, and 43 to 62% from the worst tenth.
Traffic passes tunnels, which take about one core in eight. So this is a bad cloud, and stock Kafka suffers too. It is also the case that a user cannot rule out.
Retention was 45 s at 2 GB/s and 150 s at 500 MB/s, checked every 5 s, so logs' starts moved all the time.

## Steady running

| Offered | Carried, MB/s | A write: p50 / p99, ms | A commit | Protected |
|---|---|---|---|---|
| 2 GB/s, stock Kafka | 1,877 | 149 / 6,700 | 950 / 6,700 | |
| 2 GB/s, Twinlog | **1,112** | 555 / 20,500 | 1,150 / 8,100 | **Only for its first 14 s,** and for 6 s after the switchover |
| 500 MB/s, Twinlog | 498 | 199 / 820 | 670 / 2,400 | Yes, but for one period at the cold start |
| The same after the failover, with no write waiting for the standby | 519 | 106 / 1,270 | 950 / 5,500 | |

Writes are the 200 stock producers'. **At 2 GB/s stock Kafka was overloaded too:** the 19,800 light producers' median was 6.7 s and rising, against Twinlog's 28.9. At 500 MB/s theirs was 0.53 s.
The limit is stock Kafka's rate, and its latency plus one round trip. Stock Kafka did not run at 500 MB/s. The last row stands in for it, but has the failover's backlog and the start of the rejoin.

| The median broker's time, % | Its JVM | Tunnel and kernel | Disk | Taken by its host | Idle | In / out, MB/s |
|---|---|---|---|---|---|---|
| Stock, 2 GB/s | 23 | 17 | 1 | 16 | 43 | 123 / 250 |
| Writer, 2 GB/s | 29 | 13 | 2 | 20 | 35 | 76 / 156 |
| Standby, 2 GB/s | 21 | 11 | 1 | 22 | 43 | 73 / 76 |
| Writer, 500 MB/s | 35 | 13 | 0 | 15 | 36 | 33 / 67 |
| Standby, 500 MB/s | 24 | 12 | 0 | 18 | 44 | 33 / 33 |

**The machines were waiting, not busy.** At 500 MB/s a write spent 1 ms in the queue, under 1 in its append, and 231 of its 241 waiting for other machines.
That writer answered 3,100 fetches a second, where stock Kafka answered 1,800 at four times the rate. A consumer's fetch had 8 to 25 ms of local time, against stock's 0.4; that was not traced. A quarter of its samples had a frame of Twinlog's, and over a third of the standby's. No single method stood out.

### Why 2 GB/s failed

- **One late broker of 48 ends the protection of all 12,000 partitions.** The link degraded five times, each because one standby broker "made no progress for 1000 ms". Four of those machines were losing 44 to 61% of their time, and the fifth 2%. No JVM paused for 0.5 s, and four of the five had not been heard for the whole second. So it was probably their one connection for receipts that stalled.
- Each return lasted 4 to 10 s, and **the standby never became level in one.**
- **Meanwhile 46 of 48 writers slowed their producers,** to about 950 MB/s. So the link cost half of the rate, and gave no protection for it.
- Writers then had a median of 11 connections across the line, and up to 36. Those had resent a median of 6% of their bytes, and up to 45%. At 500 MB/s it was 3 connections and 0%. Whether the extra lanes caused the losses or followed them is not known.
- A switchover was accepted all the same. The command took 13 s, and half, 90% and all of the partitions had a write after 11.5, 13.1 and 20.3 s. This run was not checked against the promises.
- For the few seconds in which writes waited again and nobody was slowed, it carried 1,500 to 2,000 MB/s. So the policy is the first limit; whether the data path is the next is not known.

### The same on 2 x 12

2 x 12 brokers with the same load on each, so 500 MB/s and 3,000 partitions, on another draw of such machines. One run each, of 35 to 85 s after its warm-up. None was checked against the promises.

| | Carried, MB/s | A write: p50 / p99, ms | A commit | Degraded | JVM of a writer; a standby, % |
|---|---|---|---|---|---|
| Stock Kafka | 435 | 135 / 7,400 | 1,150 / 8,100 | | 24 |
| A default link | 447 | 528 / 8,100 | 4,300 / 15,300 | **Seven times in two minutes, and never level again** | 26; 19 |
| `--degrade-after 10s` | 462 | 479 / 4,700 | 2,400 / 7,700 | **Never, in four minutes** | 27; 21 |
| Then with a trial of pushing records to followers, on the standby | 352 | 860 / 13,200 | 4,500 / 19,500 | | 23; 15 |
| On both | 458 | 435 / 8,100 | 2,900 / 11,400 | | 23; 17 |
| Off again | 446 | 324 / 7,400 | 2,400 / 12,600 | | 24; 20 |

- **This size shows the degrading, at a quarter of the price.** Each time the broker had been "last heard" a second before, and four times it was the same one. It does not show the halved rate, perhaps since its degraded periods were under 10 s.
- Both links carried what stock Kafka did, which was overloaded here too. All twelve patient writers slowed producers at times. The median write took 390 ms longer than stock's by default, and 190 to 340 with patience. The limit is 60.
- **The spike of push showed no clear gain here.** Writes nearly stopped for 10 s as it was turned on, which is untraced: it blocks on a slow follower, and two of the standby's disks were saturated through that row. The last three rows follow each other in one run, with a backlog.

## Flips at 2 x 48 and 500 MB/s

**Every promise held,** over 47 million records and 88,000 transactions. The failover was lossless. Times are seconds from the order, as half / 90% / the last.

| | First switchover | Second | Failover, 6 s after a kill |
|---|---|---|---|
| The limit: 0.22 s or 0.09 s, and one write's p99 | 1.0 | 1.0 | 0.9 |
| **Flip time** | **11.8** | **10.7** | **25.3** |
| The writer's brokers are fenced | 0.7 | 0.7 | |
| The standby has the final point | 1.4 | 2.2 | |
| Cut and settled | 2.4 | 3.0 | 1.2 |
| Each broker has synced its logs | | | 3.1 / 4.3 / 6.0 |
| Open everywhere | 2.9 | 3.4 | 6.1 |
| Each old writer's copies are aligned, from its own turn | 1.0 / 1.7 / 2.8 | 0.8 / 1.5 / 3.2 | |
| A partition acknowledges a write | 3.4 / 5.0 / 8.0 | 4.3 / 5.3 / 8.8 | 6.4 / 6.8 / 25.3 |
| A group reads | 3.9 / 5.3 / 8.8 | 4.7 / 6.3 / 9.7 | 6.7 / 7.7 / 13.6 |
| A transactional producer is across: half / the last | 5.5 / 11.8 | 5.7 / 10.7 | 9.7 / 24.7 |
| **`status` calls the other cluster promotable** | **28.6** | **25.6** | 94 from the rejoin's order |

The limit is a low one: stock Kafka's worst client with no flip was not measured. The failover's 90% for partitions counts repeated batches too, so it is a lower bound.

| The median broker's time, % | Its JVM | Tunnel and kernel | Disk | Taken by its host | Idle |
|---|---|---|---|---|---|
| First switchover, until the opening: old writer; new | 39; 22 | 6; 5 | 0 | 7; 6 | 49; 67 |
| The 3 s after it | 59; 65 | 9; 12 | 0 | 9; 8 | 21; 14 |
| The failover's sync | 13 | 5 | 21 | 7 | 49 |

### Why the last were last

| Where | Cause | Evidence |
|---|---|---|
| Before the opening | Waiting: about six rounds in turn, each for the slowest of 48 | Brokers were half to two thirds idle |
| The failover | **4.7 of its 6.1 s went to syncing** 1.8 GB of dirty pages on each broker | Four of the five slowest lost 34 to 65% of their time; the fastest lost none |
| After the opening | Computing, with cold code: **the compiler took 29 to 44% of each JVM's CPU** in the 9 s around the first switchover, against 3 to 7% before | Four brokers' profiles. The median new writer compiled for 19 CPU s, and 9 in the second flip |
| The last to align | Slower machines | The last five lost 40 to 64% of their time in the second flip; the first four 0 to 13% |
| The last clients | Not traced. The last partitions were probes, which are stock producers with hundreds of partitions. A stock transaction's longest wait was 12 s in a switchover, and 27 in the failover | |

## Being protected again

These wait for logs' starts and for **the recovery point,** a barrier across all 96 brokers that a lossless failover does not use. Under this load it was 2 to 8 s old, and up to 21. A round's `land` stage, in which commit markers are held, took 1.2 to 3.5 s.

| After | Records flowed or writes waited again after, s | Protected after, s | What it waited for | The limit, s |
|---|---|---|---|---|
| A switchover | About 3 | **26 and 22** from the opening, as reported | `usable_point` took 22 and 18 s. By reading, a failover would have been lossless throughout, but `status` said `unarmed` | 0.2 |
| A standby broker's death | 3.4 | **31** | `LEVELLING` took 28 s, about 21 of them for log starts | 1.5 |
| A rejoin, with 35 s of backlog | 62 | **94,** and the load stopped at 88 | `retire_transactions` 13 s, `partitions` 11, `usable_point` 32, `LEVELLING` 32 | About 5, the backlog at 100 MB/s a broker |

`lost`, after that lossless failover, had not ended after 85 s, and was stopped.
