# What a flip's last clients wait for

After the opening, the last client of [0.5.1's flips](full-size-0.5.1.md) took 7 to 19 s more, and nobody knew why. [The prepared switchover](prepared-switchover.md) says what was built from this trace.

## Method

`bench/machine` with `TRACE=1` logged each request and answer of every probe, stock group and transactional producer, in the runs on [2 x 12](protected-at-full-load.md) and [2 x 48](full-size-0.6.md), both at 42 MB/s a broker.
`bench/clients` pairs them. For the slowest tenth of each kind, I then gave each 10 ms after the opening to the request in flight that ended last, or else to the answer before.
A transactional producer is across once it has written to the new writer and ended that transaction. These times include the load's own holding, which is the "idle after a write" below, so they differ a little from the drill's.

**My guess was clients' back-off and stale metadata. That is wrong.** Clients find the new writer within about 0.3 s. The rest is spent in requests that the new writer holds.

## From the opening, ms: half / 90% / the last

| | 2 x 12: first switchover | Second | Failover | 2 x 48: first switchover | Second | Failover |
|---|---|---|---|---|---|---|
| A group sends its first good fetch | 182 / 260 / 287 | 170 / 296 / 470 | 112 / 232 / 347 | 326 / 467 / 1,633 | 180 / 280 / 1,787 | 125 / 285 / 510 |
| A probe has an answer from each broker | 1,874 / 1,898 / 2,243 | 1,563 / 1,960 / 2,158 | 638 / 817 / 928 | 3,309 / 6,194 / 9,127 | 3,419 / 4,794 / 8,707 | 1,510 / 4,929 / 4,978 |
| A transaction, protocol 1 | 1,686 / 4,838 / 5,507 | 1,679 / 3,417 / 4,701 | 3,055 / 5,461 / 8,165 | 2,174 / 4,626 / 16,449 | 1,530 / 3,662 / 7,043 | 4,005 / 7,465 / 11,801 |
| Protocol 2 | 1,762 / 2,739 / 4,777 | 1,897 / 3,818 / 4,485 | 3,003 / 4,967 / 6,209 | 1,696 / 4,412 / 13,894 | 1,410 / 3,389 / 7,160 | 3,610 / 7,361 / 11,664 |

| The slowest tenth's mean wait at 2 x 48, ms | First switchover | Second | Failover |
|---|---|---|---|
| **Probe:** a write that the new writer holds | 7,332 | 6,188 | 4,636 |
| The old writer's refusal | 286 | 190 | |
| **Protocol 1:** a write | 2,032 | 1,237 | 951 |
| Adding a partition | 1,915 | 1,108 | 2,410 |
| Ending the transaction | 1,303 | 791 | 2,037 |
| `CONCURRENT_TRANSACTIONS`, with its back-off | 588 | 574 | Over 598 |
| **Protocol 2:** a write, which adds its partition | 3,960 | 1,825 | 4,396 |
| Ending the transaction | 1,596 | 1,107 | 1,751 |
| `CONCURRENT_TRANSACTIONS` | Over 694 | Over 441 | 1,761 |
| Finding the coordinator | 112 | 103 | |

## The causes, largest first

1. **Groups are not the problem.** They ask the new writer within 0.3 s, and then wait for a record to be acknowledged.
2. **After a switchover the new writer is open, but no write gets its receipt until the old writer copies again.** That took each old writer 0.6 to 1.8 s from its own turn, and up to 3.4 s until its shadows were renewed.
   Meanwhile a broker may append only 2 MiB, and all of its producers' backlog queues behind that. "Slows its producers" was logged 119 times in the minute of the two switchovers at 2 x 48, and 35 times in the other nine.
   On 2 x 12 a probe's write to the new writer typically took 0.6 to 0.7 s, against 0.33 before.
   So shortening the rounds before the opening, which took 0.9 s on 2 x 12, gains little unless the old writer can copy at the opening.
3. **The backlog then drains through cold code.** Until 90% were across in 2 x 12's first switchover, `C2` took 1.8 of a new writer's 4.6 cores and 2.2 of an old writer's, against 0.1 to 0.3 later. In the second it took 0.7 and 1.7.
4. **At 2 x 48 the last probes wait for one broker.** In the second switchover it was the partner of a broker that lost 44% of its time to its host, and was the last to align.
   In the first, 4.9 s of the 7.3 were at a broker whose host took nothing, nor did its partner's, and whose copies were aligned within 1.1 s. **That one is not explained.** Its queue of paced writes is the next thing to look at.
5. **A transaction pays each slow step four to eight times in turn.** One of protocol 1 that was committing at the fence, in ms from the order, on 2 x 12:

   | From | To | |
   |---|---|---|
   | 231 | 658 | The old coordinator refuses `EndTxn` five times, four of them as loading, with 100 ms between |
   | 658 | 1,070 | `FindCoordinator` waits for the opening, which is at 865 |
   | 1,070 | 1,205 | It connects, and sleeps its 100 ms |
   | 1,205 | 1,793 | `EndTxn` succeeds |
   | 1,797 | 3,996 | **`CONCURRENT_TRANSACTIONS` 57 times,** while that commit's markers are written |
   | 4,017 | 5,334 | It adds partitions, twice |
   | 5,335 | 5,357 | Only now does it write, to the old leaders, and learn of the new ones |
   | 5,351 | 6,332 | The writes, and `EndTxn` |

   The 2.2 s of markers fell between the opening and the old writer's `FOLLOWING`, and beyond it. The trace does not show whether they waited for receipts or for the round of its first recovery point. At 2 x 48 such rounds' `land` took 0.4 to 3.1 s.
6. **After a failover no write waits for a standby, yet transactions are slower than after a switchover.** On 2 x 12 the last probe was across after 0.9 s and the last transaction after 8.2.
   The time is in adding partitions and ending, which `DegradedSyncs` and `SyncedMarkers` hold for disks. But the brokers waited for their disks only 1% of the time, and **groups' commits of offsets were slow too:** 3.7 s at 90%, against 0.1 typically.
   So do not assume that the disks are the limit. The coordinators' logs may be replicating behind the backlog of data, which shares their fetchers, or their syncs may queue for threads. Load `bench/probes/Stages.java` at the order to tell.

Back-off that a server could spare, such as the refusals of the first row and the old writer's answers to stale leaders, adds up to 0.2 to 0.5 s. It matters only once the above are gone.

## What is left of a transaction

A light pair, 200 ms apart so that round trips can be counted, with the late raise not in play. The last producer of two switchovers, both of protocol 1, in ms from the order. The link opened at about 1,200.

| | A plain transaction | A pipeline's |
|---|---|---|
| It has found the new coordinator | 1,337 | 1,320 |
| Its own sleep of 100 ms, and the end of the old transaction | 1,662 | 1,567 |
| That transaction's markers | 2,051 | |
| Addings, in turn | 2,758; three | 2,153; two |
| Finding the group's coordinator, another sleep, and the offsets | | 2,542 |
| The old leaders refuse, and it learns of the new ones | 3 ms | |
| The writes; the end | 2,984; 3,206 | 2,845; 3,069 |

**After the opening no server's back-off is left:** each step is one receipt, and each sleep is the client's. Only the markers took two round trips where one would do, perhaps for the first point's round.
So a flip's last transaction now gains only from fewer steps in a commit, or from a quicker write.

Not traced: the syncs after a failover. By reading, `DegradedSyncs` has one call under way for each replica's broker, so a coordinator's few bytes wait in a batch with the dirty data of hot partitions.
