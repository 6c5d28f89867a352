# Taking and storing recovery points

The starting point was a model of the protocol: hold commit markers, wait for those in flight, note every log end,
check epochs. It left open who remembers what, and what a round costs at 12,000 partitions. Most points now
[need no round](points-without-a-hold.md).

## The standby asks, and the writer remembers nothing

A point has to be a delta, and a delta must know which partitions commits wrote since the last one.

| Who knows that | Why not, or why |
|---|---|
| Each leader | A partition with no leader cannot say that nothing happened to it, so it stalls every point. |
| Each coordinator, in memory | The broker that took a partition offline is usually a coordinator too, and its memory goes with it. |
| The transaction log | Chosen. It is replicated, and the record that prepares a commit names its partitions. |

So the standby sends its positions in those logs, and coordinators read on from there. No driver, coordinator or leader
keeps anything between rounds. Only the partitions that commits wrote are marked under the hold. Offsets that
transactions committed are read from the offsets log in the same way, so that a kept result never outlives its input.

## The high watermark, not the log end

The model rejects the high watermark, since a new leader's lags. But a partition that is short of replicas has a tail
that the standby can never fetch, and a point at its log end would never be usable. A leader therefore marks its high
watermark, but only once that has reached the start of its epoch. Without that condition the simulation fails.

## Pieces that are joined, not overwritten

Two drivers can run at once, and attachments have no compare-and-set of their own. With numbered deltas, a stale
driver could put an older delta over a newer one and leave a cut that was never a point. Each piece has a random name
instead, and the point is the highest mark of each partition over all pieces. Order then does not matter.

## How long to wait for commits

| Rule | What was seen |
|---|---|
| A fixed 750 ms | At 12,000 partitions with the writer near full CPU, no point for over 45 s; a different healthy commit was late each round. |
| 1.5 times the slowest recent commit, up to 3 s, ignoring those over 5 s as stuck | With 500 producers on a starved machine, a rejoin found no first point in 120 s. By the code, the rule falls back to its least once every commit takes over 5 s. |
| Resting up to 8 times the hold after a failed round | In the simulation, 5 of 100 seeds had no point 8 s after their faults ended. Removed. |
| The second rule, or 4 times the median commit up to 20 s | Chosen. A first point also no longer needs one perfect round: it stays open until later rounds have filled it in. |

## A wrong alarm

The first benchmark, on one 8-core machine holding both clusters, gave 68 commits a second against stock Kafka's 142,
with holds of 197 ms. It warmed up for 20 s and asked for the full status 27 times a second. On a 32-core machine under
the same load, the JIT compiler took about 0.6 of a core in each of the six brokers, and Twinlog's worker threads 0.02
to 0.06. In a profile of a writer's broker, 63 of 787 samples had any Twinlog frame. Over 150 s the rate rose from 65
to 144 commits a second, and the commit's p99 fell from 163 to 9 ms. The alarm still showed that holds grow on a
saturated machine, so the rest between them went from twice to four times their length.

## What the simulation found

- A new coordinator loads its whole log, replicated or not, and sends markers for a commit that the next election can
  lose. No round knows of those markers (2 seeds among the first 7,210). A resumed commit now waits until its decision
  is replicated.
- A first point that took in later rounds counted a log as replicated once its earlier mark was (4 of 10,000 seeds).
  The 100 seeds of the ordinary build had passed.

With both fixed, 10,000 seeds broke no promise. In 18 of them the point had not caught up 8 s after the faults ended,
which the simulation counts as a failure; each had by 10 s. The ones that showed a cause were resting after long holds.

| Weakened rule | Seeds of 500 with a broken promise |
|---|---|
| No point | 500 |
| Readers are not held | 500 |
| No wait for commits in flight | 481 |
| No hold | 446 |
| Lanes are ignored | 434 |
| A standby partition loses its tail | 386 |
| Coordinators' epochs are not checked | 379 |
| Leaders' epochs are not checked | 237 |
| Covered by offset alone | 232 |
| Inputs are not waited for | 97 |
| A stuck commit is not named | 57 |
| A lagging high watermark | 43 |
| The hold is not confirmed | 39 |
| A resumed commit is held like a new one | 4 |

It does not model compaction, retention, restarts of a replica or the final point of a switchover.
