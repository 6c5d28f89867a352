# The state of 0.6.0

It is not released, and the build still calls itself 0.5.1. It speaks protocol 7. This follows [the state of 0.5.1](state-of-0.5.1.md).

## Figures

One run each, on separate machines. The later draw of machines was kinder, so not all of the gain is the code's.

| At 2 x 48 | [0.5.1](full-size-0.5.1.md) | [Now](full-size-0.6.md) | Target |
|---|---|---|---|
| Share of stock Kafka's rate, at 2 GB/s | 59% | 90% | 95% |
| Degraded with no fault | Nearly all of the time | Once, for 46 s | Never |
| A standby's broker dies: unprotected, s | 31 | 0 | 0 |
| A failover opens after, s | 6.1, at 500 MB/s | 1.0, at 2 GB/s | |
| Flip time: two switchovers; a failover, s | 11.8, 10.7; 25, at 500 MB/s | 22, 40; 18, at 2 GB/s | About 10 at 2 GB/s |
| A rejoin until level, s | 94, at 500 MB/s | 108, at 2 GB/s | 15 at 500 MB/s |

**That run failed its check.** Nothing acknowledged was lost, but readers fell behind a retention of 90 s and skipped records. [2 x 12](protected-at-full-load.md) never degraded, carried stock Kafka's rate and kept every promise.
[A later visit](dozen-on-slow-machines.md), to machines that overloaded stock Kafka, never degraded either, but failed its check in the same way. Its flips took 19 to 34 s, and its rejoin did not end under load.

## Built, and on by default

| Subject | Entries |
|---|---|
| Protection | [Only a lost standby degrades](only-a-lost-standby-degrades.md), [level by ends](level-by-ends.md), [slowing only what is late](slowing-only-what-is-late.md) |
| Flips | [Endings](endings.md), [syncing ahead](syncing-ahead.md), [`lost` from the index](lost-from-the-index.md), [part of the rejoin](time-of-a-rejoin.md), [a drain and three shorter waits](prepared-switchover.md) |
| Writes | [One write](one-write.md), [requests by bytes](requests-by-bytes.md) |
| Applications | [Kept transactions](kept-transactions.md), for the IDs that an operator names |
| Operators | [Finding the slow machine](finding-the-slow-machine.md) |
| The house | [Old peers](dropping-old-peers.md), [cheaper starts](cheaper-starts.md), [`--changed`](changed-tests.md) |

Second readers tried [the losses' fixes](second-reader-of-losses-0.6.0.md) and [the protocol](second-reader-of-protection-0.6.0.md) with three brokers a side, and found no loss. Both ran b0134a27, which has neither `Write` nor the bound by bytes.
Each lists what it did not get to. A third [read the changed tests](changed-tests-0.6.0.md).

## Left, worst first

1. **A gray broker of the standby** [degrades the link](bugs/gray-standby-leader-degrades.md), and probably makes [readers fall behind](bugs/readers-fall-behind-at-full-size.md). Four groups never finished reading, which is not traced. The cure is [designed](round-a-gray-broker.md).
2. **Wrong answers that remain** are the open parts of [this table](losses-of-0.5.1.md). [The start of an unknown ID](bugs/start-of-an-unknown-id.md) waits for patterns of transactional IDs.
3. **Stalls:** [a frozen standby broker](bugs/writes-outwait-a-frozen-standby-broker.md); [a death as levelling begins](bugs/standby-broker-dies-as-levelling-begins.md); [a swamped witness](bugs/witness-swamped-as-a-link-arms.md); [a standby that awaits a deleted link](bugs/standby-awaits-a-deleted-link.md); [brokers that are all replaced within 10 s](bugs/brokers-replaced-between-two-looks.md).
4. **Flips.** The prepared switchover is only [designed](prepared-switchover.md). [The trace](last-clients-of-a-flip.md) says that most time is lost after the opening, until the old writer copies again, and in [recompiled code](cold-code-at-a-flip.md). A switchover beside a hot partition takes 2.7 s, against 13.6, and still misses its limit.
   A rejoin and the next switchover wait for the recovery point.
5. **Writes.** Kafka's two replications are [the largest part](protected-at-full-load.md#a-write-by-stage) above the round trip. [Pushing](push.md) is built and off: it gains 15 ms on one machine, and on separate ones only the writer's side showed a sign of a gain. Nothing goes round a slow broker of the writer, which sets the tail. The level link without a point and two-trip commits are not in the product.
6. **Not begun:** calling clients out of a silent region; moving names between links; tiered topics; 120,000 partitions; the renamed packages, and a count of the look-ups against the layers. [One listener for several links](one-listener-for-several-links.md) is behind a setting.
7. **The suite.** Cases cost about 12% less than `costs.csv` says, which is not refreshed. An idle pair still burns three times stock Kafka's CPU. [One weakening hardly shows](bugs/a-weakening-that-hardly-shows.md).
8. **The manual** has 26,000 words, and the contributors' pages 35,000 against a budget of 25,000.

Not seen to fail without their change: the tests of `--all-links`, of the drain's rule and of the drill's table. The drain, and aligning logs with open transactions apart, have no system test.
The levelling, the parts of syncing ahead and the switchover's three waits were not timed by themselves.
