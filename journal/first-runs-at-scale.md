# First runs at scale

## The problem

Everything had been built on 2 x 3 brokers of one machine. Nothing showed yet what 12,000 partitions, separate machines or a
real loss of power would do. The machines were virtual, and their network ran through tunnels that took 1.0 to 1.3 of each
broker's 4 cores.

## Runs, in order

All had 12,000 partitions, 20,000 producers, 3,000 groups, 500 open transactions and a 60 ms round trip. One run each.

| Brokers | Asked / delivered, MB/s | What happened |
|---|---|---|
| 2 x 10 | 40 / 28 | The writer's CPU was full. No recovery point for over 40 s. After a loss of power the rejoin hung for good. |
| 2 x 10 | 10 / not checked | Still full, and no point for 82 s. Abandoned. |
| 2 x 48 | 200 / 197 | Switchover 5.0 s with a 3.3 s write gap. Failover after a loss of power: last write 8.4 s, last read 25.6 s. The rejoin found no first point until the load stopped. |
| 2 x 48 | 200 / 201 | Switchover 7.8 s with a 5.1 s write gap, failover 8.2 s, rejoin 61 s, lag 423 ms, point age 7.7 s. |
| 2 x 48 | 2,000 / 842 | Overloaded: a switchover took 49 s. The check missed records, probably since 45 s of retention overtook its readers. |

## What they changed

- **A fixed limit on the commit hold finds no point on a busy writer.** Some commit is always slow. The wait now follows what
  commits have lately taken ([recovery-point.md](recovery-point.md)). The price shows in the point's age: commits then run
  free for four times as long as they were held, so a 2 s hold means a point every 10 s.
- **Only a real loss of power reuses an epoch.** A replica lost its unsynced tail back to offset 104, replayed old metadata in
  which it was still the leader, and wrote an abort marker there under an epoch that the other cluster had for other records.
  `kill -9` keeps the page cache, so no test on one machine had seen it ([aligning-logs.md](aligning-logs.md)).

## Wrong guesses

- That a lower rate would relieve ten brokers. It did not: with 3,600 replicas a broker, Kafka's fetch sessions fill the CPU at any
  rate, since they batch less when there is less. Of 381 profile samples on a writer's broker, 193 were in Kafka's fetch
  handler and 29 had any Twinlog frame.
- That the slowest reader of a flip, up to 38 s late at 2,000 partitions, showed a fault in the product. It was always one of the
  drill's light groups, whose offset fetches queued behind other groups' commits.

[scale.md](scale.md) goes on from here, and corrects one belief of this page: at full size the CPU is not the limit.
