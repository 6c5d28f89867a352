# Pushing records to followers

## The problem

Kafka's two local replications are [the largest part of a write](protected-at-full-load.md#a-write-by-stage) above the round trip: 103 ms of the typical write on 2 x 12, and 26 of 41 ms on one machine.
A spike that pushed over a socket of its own took a write from 101 / 144 ms to 72 / 91 on one machine. On separate machines it showed no gain, and once nearly stopped all writes, since its leader blocked on a slow follower.

[The design](../docs/contributing/push.md) keeps to the fetcher's own connection. It is off on both sides.

## Questions for separate machines

One machine has two followers for each leader, no line between them, and no host that takes a broker's time. 2 x 12 is the smallest size that has shown those. On the same machines:

1. What does stock Kafka take?
2. Do the defaults stay protected and keep every promise, through a stuttering broker of the standby, two switchovers, a failover and a rejoin? Is only the stuttering broker gone round?
3. In turn with the defaults, what does pushing gain on the standby, and on both sides? What does its window add, and what does it cost in CPU?

## The options

| Option | For | Against |
|---|---|---|
| The leader dials, and the follower appends on another thread, as in the spike | The least CPU: it reads once, and passes by Kafka's reads | A second way into the log beside the fetcher, with its own checks for truncations, quotas and logins |
| Several pushes of one partition under way | A hot partition waits one cycle, not one and a half | Reads from where the follower is yet to be. And Kafka counts a follower as caught up only if it has what the leader had at its last fetch, so a busy one would leave the ISR |
| **Chosen:** answers to the fetcher's own requests, with a partition in one at most | Each partition sees only what fetching could have done. Either end falls back alone, with no protocol version | Kafka's reads and the follower's loop keep their cost |
| The same with `push.window=1` | A stock follower | The leader and the follower work in turn |

Only the spike and the last two were built.

## On one machine

2 x 3 brokers on 32 idle cores, 60 ms apart, with the spike's load: 8,300 writes of 5 KB a second on each broker, over 250 led partitions. Settings changed in running brokers, for 5 s each. Three runs, each in its own column.
The machine's CPUs waited for its host for 364, 7 and 164 s in the three, which probably spoilt the first from its fourth window on.

| A write's p50 / p99, ms | Run 1 | Run 2 | Run 3 | Cores in run 2: a writer; a standby |
|---|---|---|---|---|
| Stock Kafka, its second window | 38 / 148 | 9 / 26 | 12 / 31 | 3.08 |
| Fetching | 102 / 147 | 103 / 147 | 110 / 159 | 4.03; 2.05 |
| Pushing on the standby | 97 / 152 | 96 / 135 | 98 / 140 | 4.20; 1.86 |
| On both sides | 85 / 136 | 88 / 137 | 95 / 142 | 4.34; 2.00 |
| Both, with a window of 1 | 114 / 192 | 83 / 124 | 90 / 148 | 4.12; 1.83 |
| Both, 1,000 pushes a second | 154 / 280 | 83 / 118 | 91 / 138 | 4.12; 1.96 |
| Both, 8,000 | 153 / 248 | 88 / 126 | 94 / 142 | 4.59; 1.98 |
| Fetching again | 184 / 293 | 99 / 146 | 110 / 157 | 4.18; 2.16 |
| Both again | 201 / 362 | 83 / 120 | 101 / 148 | 4.47; 2.02 |
| A transaction of four records: fetching; both | 853; 1,739 | 403; 296 | 484; 411 | |

**The standby's side gains about 7 ms, and both about 15. CPU does not fall.** That is half of the spike's gain, and misses the target of 70 / 91. The spike's figure also had two smaller changes of the receipts.

I had guessed that Kafka's walks over idle partitions were the cost. But here a fetch's partitions are mostly busy. A profile at a third of the rate is flat: on the leader, reading a push is half and taking the follower's word 28%.
On the follower, appends are 44%, and building a request over all 250 partitions 22%. The spike passed by all but the appends. With two followers the window gains nothing, and only makes pushes smaller.

## On separate machines

[2 x 12, on machines that overloaded stock Kafka](dozen-on-slow-machines.md), with 11 followers for each leader. Windows of 31 s, in this order. Stages are those of the median broker.

| Typical / slowest 1%, ms | A stock producer's write | The writer's replication | The standby's | A commit, protocol 2 | MB/s | Cores: a writer; a standby |
|---|---|---|---|---|---|---|
| Fetching, 60 s | 733 / 9,044 | 107 / 1,560 | 28 / 1,574 | 3,293 | 377 | 2.34; 1.86 |
| Standby | 377 / 8,028 | 78 / 1,407 | 17 / 962 | 1,638 | 461 | 2.55; 2.26 |
| Both | **293** / 8,192 | 72 / 1,400 | 14 / 108 | 1,958 | 454 | 2.70; 2.12 |
| Fetching | 352 / 6,324 | 108 / 1,641 | 18 / 221 | 2,359 | 493 | 2.49; 2.01 |
| Standby | 395 / 6,488 | 158 / 1,812 | 14 / 143 | 2,621 | 453 | 2.33; 1.97 |
| Both | **225** / 7,602 | 42 / 1,711 | 11 / 610 | 2,277 | 435 | 2.50; 2.13 |
| Both, with a window of 1 | 477 / 6,521 | 151 / 1,564 | 17 / 232 | 3,031 | 434 | 2.30; 1.73 |
| Fetching | 489 / 9,437 | 137 / 2,683 | 11 / 92 | 3,015 | 414 | 2.22; 1.72 |

- **The standby's side shows no gain.** Its replication is under 20 ms either way.
- **Both sides gave the two lowest medians,** and the writer's replication was 42 and 72 ms against 78 to 158. With a window of 1 that was gone, in its one window. Most of a cycle is outside the leader here, which is what the window overlaps.
- The tail and the rate did not improve, and CPU for each byte rose by about a tenth. Two windows, among hosts that came and went, are a sign and no proof.
- Nothing stalled or failed as it was turned on and off, also beside followers that lost 60% of their time.

**Both sides stay off.** The writer's is worth another visit, at a rate that stock Kafka carries.

## Checks

- **The log simulation** runs the real session and window, with pushes under way through elections and truncations: 1,000 seeds, and 200 on a synchronous link. Four weakenings each fail it.
  It found one bug. A push that the follower had dropped counted as having told it the watermark, so that an idle follower's stayed behind.
- `PushIT` has TLS, ACLs, a paused follower, and 32 sessions on one leader. **That many were not timed,** and nor was TLS.
- With both sides on, a synchronous `smoke` kept every promise. **A secured, synchronous `chaos-small` broke one,** [once](bugs/unknown-id-while-settling.md); its 1,662 replicas were equal. Both ran before the bug above was mended. The full `chaos` has not run.

## To attack

A SASL login that is renewed while requests wait; replication quotas and reassignments; a topic that is deleted, made again or renamed; a move between log directories; tiered topics; a 0.5.1 follower; the fall-back after a failure, which no test reaches.
A follower that is gone round is pushed to like any other, since Kafka's read passes the same gate to the ISR.
