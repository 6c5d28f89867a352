# The state of 0.6.0

It is not released, and the build still calls itself 0.5.1. It speaks protocol 7. This follows [the state of 0.5.1](state-of-0.5.1.md).

## Figures

One run each, on separate machines of uneven speed, so the columns compare only roughly.

| At 2 x 48 | [0.5.1](full-size-0.5.1.md) | [With the new rules for protection](full-size-0.6.md) | [Now](ten-minutes-at-full-size.md) | Target |
|---|---|---|---|---|
| Share of stock Kafka's rate, at 2 GB/s | 59% | 90% | 92% | 95% |
| Degraded with no fault | Nearly all of the time | Once, for 46 s | **Never in ten minutes** | Never |
| A standby's broker dies: unprotected, s | 31 | 0 | 0 | 0 |
| Flip time: two switchovers; a failover, s | 11.8, 10.7; 25, at 500 MB/s | 22, 40; 18 | **87, 114; 112.** Nine clients in ten within 14 | About 10 at 2 GB/s |
| The last partition's write, s | 8.0, 8.8; 25, at 500 MB/s | 15, 12; 9.6 | 39, 22; 29 | |
| A rejoin until level, s | 94, at 500 MB/s | 108 | 160, and only once the load had stopped | 15 at 500 MB/s |

**Both later runs failed their checks.** Nothing acknowledged was lost. Readers fell behind a retention of 90 s, as stock Kafka's do on those machines, and the last run's flip times are those of groups that were probably minutes behind already.
In that run classic groups also [read records twice](bugs/groups-read-again-at-full-size.md).

On 2 x 12 at 280 MB/s, switchovers took [30 and 14 s](tails-on-a-dozen.md), and after the [cures of their tails](tails-of-a-flip.md) [5.9 and 3.6](a-silent-dozen.md). The first run was slowed by its recordings, and the second had kinder machines, so that is no measure of the gain.

## Built, and on by default

| Subject | Entries |
|---|---|
| Protection | [Only a lost standby degrades](only-a-lost-standby-degrades.md), [level by ends](level-by-ends.md), [slowing only what is late](slowing-only-what-is-late.md), [going round a gray broker](round-a-gray-broker.md), [hot logs](hot-logs-and-slow-followers.md) |
| Flips | [Endings](endings.md), [syncing ahead](syncing-ahead.md), [`lost` from the index](lost-from-the-index.md), [part of the rejoin](time-of-a-rejoin.md), [a drain, shorter waits and a later raise](prepared-switchover.md), [the tails](tails-of-a-flip.md), [wider links](wider-links.md) |
| Writes | [One write](one-write.md), [requests by bytes](requests-by-bytes.md), [a level link without a point](no-point-on-a-level-link.md), once it has ended 100 transactions |
| Losses | [Each of 0.5.1's, with its test](losses-of-0.5.1.md) |
| Applications | [One listener for several links](one-listener-for-several-links.md); [kept transactions](kept-transactions.md), for the IDs that an operator names |
| Operators | [Finding the slow machine](finding-the-slow-machine.md) |
| The house | [Old peers](dropping-old-peers.md), [cheaper starts](cheaper-starts.md), [`--changed`](changed-tests.md), a count of the look-ups against the layers |

Second readers tried [the losses' fixes](second-reader-of-losses-0.6.0.md) and [the rules for protection](second-reader-of-protection-0.6.0.md) with three brokers a side.
**[The order](breaking-the-order.md), [the tails](breaking-the-tails.md) and the shared listener have had no such attack,** for want of CPU. Reading and small pairs found a loss in the first and two wrong answers in the second, all fixed.
The [rehearsal of the final check](rehearsed-check-0.6.0.md) ran only with one broker a side.

## Built, and off

| Subject | Switch | Why it is off |
|---|---|---|
| [Calling clients out of a silent region](calling-clients-out-of-a-silent-region.md) | `silent.region.hold.ms`, `silent.region.consumers` | `close()` [waits for a silent standby](bugs/close-waits-for-a-held-socket.md), healthy producers retry, and consumers [can stall](bugs/lured-consumer-waits.md). On 2 x 12 half were back in 5.4 s, but the last in 60 |
| [Splitting, moving and merging links](moving-names.md) | `internal.moves` | [Most of its attack has not run](breaking-moves.md), and a way to two writers remains after a restore |
| [Tiered topics](tiered-topics.md) | `internal.tiered.topics` | None of its three drills has passed, and its case has failed once since it passed |
| [Pushing](push.md) | `push.standby`, `push.writer` | 15 ms of a write's 103 on one machine, but no clear gain on separate ones, and none in CPU |

## Decided against

- [A commit in two round trips](a-commit-in-two-round-trips.md) holds in the model only with four more rules, and one absent partition would then close others.
- [A stored preparation, and leaving decided commits to the new coordinators](prepared-switchover.md#not-built), would gain 0.1 to 0.3 s each, of flips whose tails take tens of seconds.
- Refusing a late partition's batches [adds no capacity](hot-logs-and-slow-followers.md).

## Left, worst first

1. **No run at 2 GB/s has passed its check.** Find why [groups read again](bugs/groups-read-again-at-full-size.md), with the calls off. A run that is to pass needs a rate at which stock Kafka's readers keep up.
2. **The new defaults need their attacks** with three brokers a side, and the final check its runs. Each entry above lists the commands. Start with the suspicion that a round may date a commit as kept while another link's round holds it.
3. **A rejoin does not end under load** if one broker of the writer is slow. [Copying from its followers](rate-of-a-rejoin.md) is not built. Half of the leaders' bypasses at 2 x 48 [look wrong](bugs/sound-leader-bypassed-for-its-writer.md).
4. **Wrong answers that remain** are the open parts of [this table](losses-of-0.5.1.md), and [the start of an ID that no link names](bugs/start-of-an-unknown-id.md).
5. **Flips.** The drain takes 6 s at 2 GB/s, first receipts up to 1.7 s, and a failover's abort markers wait behind the backlog. Nothing [warms code](cold-code-at-a-flip.md). No link above 50,000 partitions has run, and nothing at 2 x 48 and 500 MB/s.
6. **Writes.** At 250 MB/s a broker a link carried 273 MB/s against stock Kafka's 620, in one untraced run. No run with TLS has been timed.
7. **Stalls:** [a frozen standby broker](bugs/writes-outwait-a-frozen-standby-broker.md), which did not recur; [a standby that awaits a deleted link](bugs/standby-awaits-a-deleted-link.md); [brokers that are all replaced within 10 s](bugs/brokers-replaced-between-two-looks.md).
   Untraced: partitions that took 95 s to open [after both regions had crashed](second-reader-of-protection-0.6.0.md).
8. **The house.** The packages are not renamed, nor is `core.flip` split. An idle pair still burns three times stock Kafka's CPU. Both sets of pages are over their budgets.

Changed tests that await a second reader: `LinkStoreIT` (its large value no longer deflates), `SecurityIT` (two more calls), `GuardsIT`, `CalledClientsIT`, `silent_region.py`, `failover_after_a_switchover.py`, `level_without_a_point.py`, `OrderTest`'s stories,
`split_and_merge.py`, the drill's `Places`, the tiered simulation's waivers, and the recorder's rule `C2`, which was changed after its run.

Not seen to fail without their change: the tests of `--all-links`, of the drain's rule, of the drill's table and of most of the slow machine's reports; `copied_before_the_raise.py`, `PushIT`, `coordinators_own_fetcher.py`, `deflated_state.py`, `split_and_merge.py` and `HotLogsTest`.
The drain and the refusal at a handover have no system test. The changes to a flip's tails were not timed by themselves.
