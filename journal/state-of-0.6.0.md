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
| Protection | [Only a lost standby degrades](only-a-lost-standby-degrades.md), [level by ends](level-by-ends.md), [slowing only what is late](slowing-only-what-is-late.md), [going round a gray broker](round-a-gray-broker.md) |
| Flips | [Endings](endings.md), [syncing ahead](syncing-ahead.md), [`lost` from the index](lost-from-the-index.md), [part of the rejoin](time-of-a-rejoin.md), [a drain, shorter waits and a later raise](prepared-switchover.md) |
| Writes | [One write](one-write.md), [requests by bytes](requests-by-bytes.md) |
| Losses | [Each of 0.5.1's, with its test](losses-of-0.5.1.md) |
| Applications | [One listener for several links](one-listener-for-several-links.md). [Kept transactions](kept-transactions.md), for the IDs that an operator names |
| Operators | [Finding the slow machine](finding-the-slow-machine.md) |
| The house | [Old peers](dropping-old-peers.md), [cheaper starts](cheaper-starts.md), [`--changed`](changed-tests.md), a count of the look-ups against the layers |

Second readers tried [the losses' fixes](second-reader-of-losses-0.6.0.md) and [the protocol](second-reader-of-protection-0.6.0.md) with three brokers a side. They found a hang in one fix, which is mended, and no loss.
Each fault ran once, and each lists what it did not get to. A third [read the changed tests](changed-tests-0.6.0.md).

## Built, and off

None has had an independent attack.

| Subject | Where | Gain | Why it is off |
|---|---|---|---|
| [Calling clients out of a silent region](calling-clients-out-of-a-silent-region.md) | `silent.region.hold.ms` | Java's idempotent producers are back after 8.7 s, on 2 x 5 | Consumers only with `silent.region.consumers`. `close()` waits up to 30 s for a silent standby. Exactly-once Streams and producers without idempotence miss their time |
| [Pushing](push.md) | `push.standby`, `push.writer` | 15 ms of a write's 103, on one machine | No clear gain on separate machines, and none in CPU |

## Left, worst first

1. **No run at full load on slow machines has passed its check.** [Readers fall behind](bugs/readers-fall-behind-at-full-size.md) a short retention, and a rejoin did not end under load. Nothing goes round a slow broker of the writer, which sets a write's tail.
   Going round the standby's has not run at 2 x 48. It takes sound leaders out [for their writer's fault](bugs/sound-leader-bypassed-for-its-writer.md) and [on a full line](bugs/full-line-bypasses-a-healthy-leader.md). A late partition may still hold up its connection's others.
2. **Wrong answers that remain** are the open parts of [this table](losses-of-0.5.1.md), [the start of an unknown ID](bugs/start-of-an-unknown-id.md), and [a false `expired` event](bugs/expired-names-records-below-the-cut.md).
3. **Flips.** The pause still takes [about five round trips](prepared-switchover.md), and nothing [warms code](cold-code-at-a-flip.md). The later raise gained nothing beyond the noise in the last write. On slow machines the final point and the settling each wait seconds for replicated writes.
   A rejoin and the next switchover wait for the recovery point.
4. **Stalls:** [a frozen standby broker](bugs/writes-outwait-a-frozen-standby-broker.md); [a standby that awaits a deleted link](bugs/standby-awaits-a-deleted-link.md); [brokers that are all replaced within 10 s](bugs/brokers-replaced-between-two-looks.md).
   Untraced: a transactional producer that stood for a minute [after a switchover](dozen-on-slow-machines.md#the-check), and partitions that took 95 s to open [after both regions had crashed](second-reader-of-protection-0.6.0.md).
5. **Writes.** Kafka's two replications are [the largest part](protected-at-full-load.md#a-write-by-stage) above the round trip. Markers beside the decision tear commits in the simulation of a link without a point, so two-trip commits need another design.
6. **Not begun:** moving names between links; tiered topics; the renamed packages; 120,000 partitions. For those, the cuts must shrink: with their starts they take 62 bytes a partition, in one batch of 6 MiB.
7. **The suite.** An idle pair still burns three times stock Kafka's CPU. By reading, `CalledClientsIT` fails if a client is starved for 5 s just before its failover. `platform/rehearsal.py` once failed to make its link, at a load of about 300.
8. **The contributors' pages** are well over their budget of 25,000 words.

Not seen to fail without their change: the tests of `--all-links`, of the drain's rule, of the drill's table, of most of the slow machine's reports, `copied_before_the_raise.py` and `PushIT`.
The drain, aligning logs with open transactions apart, and a throttled move have no system test in the suite. The levelling, the parts of syncing ahead and the switchover's three waits were not timed by themselves.
