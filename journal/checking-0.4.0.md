# Checking 0.4.0: changed tests, the drill's allowances, promises without a check, and fresh drills (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1.

**Problem.** A test that is edited beside its fix can be edited until it passes. So, [as for 0.3.0](checking-0.3.0.md), a model that wrote none of the code read every change to an
existing test, simulation, checker rule or drill workload from a6969e9 to 4302e84b, and two just after it. It then listed the promises afresh, and ran drills with seeds fixed beforehand.
Every judgement here is model-made, and comes from reading unless it gives a run.

## Loosened without right

| Test | What had changed | Now |
|---|---|---|
| `RunningClientsIT`, unknown outcomes | kafkajs and kafka-python could have six over six switchovers, not one in each. One had come just outside a switchover's window. That showed the window to be wrong, and not the count | One from each order to the next |
| `RunningClientsIT`, kafkajs | A transaction that it aborted after a connection error was recorded as unknown. So a switchover could abort it, and nothing checked that it stayed hidden. The library needed only a new producer | Recorded as aborted |
| `RunningClientsIT`, the wait for the last reads | 60 s, from 30 | 30 s |
| `HandoverScenarioTest`, a driver that freezes | It froze the driver once the old writer was `REJOINING`. After an offer the standby has stored its promotion by then, so the old case was no longer staged | Both handovers. A driver that freezes at the offer itself is not replaced within 4.5 s, and a new case requires the take-back within 10 s |
| `LosslessCheck` (new) | It compared only Java groups' reads with the committed records. A librdkafka group could have read a transaction that the failover aborted | Every group |

`RunningClientsIT` was run once with these. The stricter checks passed, and kafka-python had one unknown outcome at each of three switchovers. **Another check failed, and found a fault.**

### A kept member's first commit

At-least-once Streams made no result of one input. It first commits after 30 s, and the region was killed after 28. So its group had no offsets, and the failover [kept its member](own-positions.md).
The old writer had acknowledged the result, and the cut lost it. The member's first commit, on the new writer, covered that input and was stored, since it did not pass the input's cut.

That breaks P3 under default settings, for any pipeline whose group has no offset on the standby yet. The manual said only that such a consumer can skip if it is paused or behind.
The logs of the client and the coordinator show each step. By 4302e84b a classic member's first commit is refused for five minutes. Later, and on the newer protocols, the fault remains. Earlier runs may have missed it because a busier machine took over 30 s to reach the first failover.

## The protocol simulation

| Change | Verdict |
|---|---|
| An automatic failover was judged by the standby's best answer of the last 1.5 s (b809230f) | Looser, for a real fault of the model: each answer drew a new lag. **Undone in d3519405,** where the lag lasts and the standby never goes back. That mends the model and leaves the invariant as it was |
| The floor for lossless failovers went from a thirtieth of the seeds to a fortieth (4d784760) | Looser, and **undone in d3519405,** by a mix with more of them. It then failed at 131 against 133 |
| So 500 more seeds have only zero loss, and each weakening tries a known seed first | Stricter. The floor and the other seeds stay, and the search still follows a miss |
| The floor for switchovers went from a half to three eighths | As strict: 1,500, since there are 4,000 seeds and not 3,000. The three older themes keep their number of seeds |
| Digests match seven times in eight, not half | Offers need it. Mismatches are rarer, but still common |
| The simulated operator follows one more refusal's advice | Sound. Seed 9006045 was mended in the product's advice |
| Offers, zero loss, nine more weakened rules, two older protocol versions | Stricter. `Holds` assumes that a held write is kept, so it judges the claim of `lossless` and not the receipts. It excuses generations that a restore may have repeated, which the manual states and the design's P7 does not |
| The other moved scenarios | As strict, and most run both handovers. `aSilentBrokerHolds…` gives its order to the driver, with the same time limit |
| The point's simulation drops its writer of 0.1.0 | Sound, since that release is now refused. A new case shows that no point is taken from one |

## The log simulation

It is stricter on the whole. Six waivers are gone or narrowed, it has retries and switchovers, and the suite runs 4,000 seeds and not 1,000. These are new:

| Waiver or change to the model | Verdict |
|---|---|
| `misledByKafka` excuses **every** invariant for the rest of a schedule | Wide, but rare: one in about 100,000 by report. A user would call it wrong, since the writer's replicas differ. The manual states it. That stock Kafka does the same comes from reading, and has no control |
| `keysAtRisk`: a deleted key may stay on a replica | Narrow: one key, whose tombstone was removed while a replica was out of sync. It has no control either |
| `unproven`: after a restore, a copy need not be kept for a failover | One quarantined batch excuses the whole copy, and a restore excuses the rest of the schedule. The manual does not say that a failover then lacks this copy |
| The producer starts again if a batch's first copy was compacted away, or at an unclean election after it has renumbered | It avoids duplicates that stock Kafka is said to store too. The second does not wait for the second election that it names, and P4's limits state neither |
| `openedShort` aborts what hangs | Sound. Only an operator opens a partition so |
| A loss of power spares synced bytes, and those hours old | Milder, and made after seeds failed. The old model was wrong |
| Seeds 9737 and 24568 gave way to seven others | A new mix of steps had emptied them. But no seed finds `A_HOLE_HIDES_A_RESTORE`, so **the fix that they guarded has no simulated test.** `WritersDiskIT` stages it by a deletion only |
| The new mix | It misses "inherited gaps" and two fixes of 0.3.0 that the old one found. The suite still takes out only two of the 35 fixes |

**It does not pass beyond the suite's seeds.** Seven of 210,000 schedules failed on f96ed987. Of ten that were then shrunk, nine are the product's faults, and four are mended.
[Six still fail](log-simulation.md#still-open), and no waiver was added for them.

## Other changed tests

| Test | Verdict |
|---|---|
| `RunningClientsIT`, repeated reads | Stricter than 0.3.0, which had no bound for these libraries. But 10 s was chosen after 1 s failed, the control on stock Kafka showed 2.6 s at most, and a later run reached 11.0 s for no known cause. The test's name claimed "no more than on stock Kafka": renamed |
| `RunningClientsIT`, a lost record that is reported late | Sound. It must continue a lost record's offset and number, which no record of the new writer does |
| `RunningClientsIT`, the frameworks' input is a tenth | A new test, eased after Streams fell behind on a busy machine. It now has 30 records a second |
| `RunningClientsIT`, lost commits | Stricter. As before, the 10 s that a failover may lose can reach back over the switchover before it |
| `ConsumersIT`, a member's first commit; `VerdictTest` | Sound. The old case refused a member that had joined the new writer, and so had its position from there. A member that the failover kept is now the case, and the five minutes' gap in P3 is closed. The split lost no other assertion |
| `StockGroup` records the offsets of failed commits | It widens the excuse for an overtaken commit to the consumer protocol. That still needs a fault, and the failed commit's exact offset |
| `AutoFailoverIT`, 600 ms for 1,000 | It stages an offer, with the same assertions. The take-back of a confirmed handover is left to the simulation |
| `ActivityTest` (deleted), `PaceTest`, `AwkwardTopicsIT`, `TopicChangesTest`, `RequestTypes` | They follow new mechanisms, and are as strict or stricter |
| `Application.repeats` counts a gap between reads as 2 s at most | **Looser,** after kafkajs failed the 10 s with three records a partition. The old measure was wrong, since it counted a 14 s pause as reading, and it still bounds how much may repeat. But only the 150 s limit for being stuck now bounds such a pause |
| `PipeliningIT`'s quota case moved to a listener without 4 s logins | **An easier workload after a failure** of 18 retries. That stock Kafka closes such a connection too is plausible, and has no control. Nothing now tests a quota together with new logins |
| `FlipTimes` counts librdkafka's groups as resumed | Sound. They could never pass. Each must read a surviving record past the cut, and none is timed |
| `CommitCases`, a kept member; `ProducersIT`, a gap after a switchover; the relay's look-up of sockets | Stricter, or as strict |
| The rest | Additions, names and constructors |

## Can the check of P7 fail?

Yes. `LosslessCheckTest` plants six violations, and a build that held nothing [was caught](degraded-periods.md) with 1,214 lost records. Its gaps:

- It judges only failovers whose report says lossless. With `faults_in_flips` none has to, so a pass means little unless `lossless_failovers` is above 0.
- It excuses what a returned old writer's direct listeners show before the rejoin. P7 says every record that was read, and the product now holds those back.
- The compacted topic is never zero-loss, and only Java groups have their commits held.
- The suite's only drill with zero loss is the demo, which cuts no line. `ZeroLossIT` does cut one.

## The drill's allowances

| Allowance | Would a user call it wrong? |
|---|---|
| **The purger's deletions time out after 1 s** | **Yes.** It is no rule, but a workload made to avoid a known fault. A default Admin client, as in Streams, repeats its deletion on the new writer and breaks P3 |
| **A loss of power excuses P6 from the first offset that any replica lost** | **Yes,** as in 0.3.0. It also excuses records that the elected replica had and that were never quarantined. Physics does not force that |
| **A failover may undo commits from 5 s before the trouble began** | Partly. Overlapping faults count as one trouble, so in `chaos` it can be far more than the manual's 5 s. They are re-reads, not skips |
| A member may go back for a minute after a fault, if it got no commit through | Partly. In `chaos` that covers most of the run for classic members. librdkafka's groups are never held to their place |
| A transaction that an unclean election tore never ends, and hides all after it | Yes, but stock Kafka does the same, and the manual states the tear |
| Losses, skips and re-reads within a tear | No. The disks bound it. On separate machines there are none to compare, and the one such run [failed P1 and P5](mirroring-0.4.md), mostly untraced |
| Each member goes back once at a failover; fetched records are handed out for 10 s; an overtaken commit; a reset | No |
| A fenced producer of version 1, or after 60 s of elections; a timeout is unknown | No. The application is told |
| Any fault excuses `open-transaction-goes-on` | No, but `chaos` then never checks it |
| Kafka's own log lines, and growth of a tenth | No. The line of a fenced coordinator still needs no fault |

## The promises, and what checks them

Names in lower case are rules of the drill. The suite runs `smoke`, `chaos-short` and the demo, with one seed each.

| Promise | Checked by |
|---|---|
| P1: the same offsets, an exact prefix, a reported cut, a lossless switchover | `copies-equal`, `replicas-equal`, `acknowledged-record-kept`, `cut-reported-exactly`; `MirroringIT`; both simulations |
| P2: one writer, and a lease of 4 s | `one-writer`, `lease-ends`; `OneWriterIT`, `LeaselessIT`; `ProtocolSimulationTest` |
| P3: no skip, also with `latest` and stale commits | `no-record-skipped`, `no-reread-below-commit`; `GroupsIT`, `ConsumersIT`, `StartsIT`, `RunningClientsIT` |
| P3: no commit or deletion survives without its causes | `pipeline-at-least-once`, `purge-follows-commit`; `CausesIT`. **Not for a repeated deletion** |
| P4: no duplicate, and no false one | `no-duplicate`, `no-false-duplicate`, `producer-order-kept`; `ProducersIT`, `UsedStandbyIT`; the log simulation |
| P5: whole transactions; open ones cross a switchover; none spans links | `transaction-whole`, `open-transaction-aborted`, `pipeline-exactly-once`; `WholeTransactionsIT`, `CrossingTransactionsIT`; `PointSimulationTest` |
| P6: suffixes are reported, quarantined and never return | `suffix-reported`, `suffix-quarantined`, `suffix-stays-gone`; `SuffixIT`, `ReconciliationIT` |
| P7: writes, commits and readers wait, and a lossless failover keeps them | The three `lossless-` rules; `ZeroLossIT`, `LostReceiptsIT` |
| P7: `lossless` is never claimed after a degraded period; a link returns by itself | `DegradedIT`, `ZeroLossScenarioTest`, `ProtocolSimulationTest` |
| They hold for a region that is rebuilt or restored | `LostRegionIT`, `WritersDiskIT`; both simulations; `chaos`, for a standby |
| Compaction and retention lose nothing unreported | `latest-value-kept`; `OutageIT`, `CompactedCopiesIT`; the log simulation |
| A flip ends with one writer; a handover is taken back; its pause is bounded | `LinkDriverIT`, `AutoFailoverIT`; `HandoverScenarioTest` |
| An automatic failover keeps within its bound, and `loss_ms` is a bound | `AutoFailoverIT`, `LossIT`; `ProtocolSimulationTest` |
| Running clients and frameworks follow a flip | `clients-resume`, `no-fatal-error`; `RunningClientsIT`, `KcatIT` |
| Answers on a connection keep their order | `PipeliningIT`, `InFlightRequestsTest` |
| Topics, settings, deletions, first copies and permissions cross as described | `LinkLifeIT`, `DeletedTopicsIT`, `AwkwardTopicsIT`, `PermissionsIT` |
| A replay stores a record once, and whole transactions only | `QuarantineIT`, `ReconciliationIT`, `OlderTransactionsIT` |
| `check` names what would fail in the other direction | `ReadinessIT`, `GatewaysIT` |
| It fails closed, obeys Kafka's logins and ACLs, and leaves plain Kafka behind | `InstallIT`, `FenceTest`, `SecurityIT` |
| Kafka 4.3 works; the demo and the runbooks work as written | `OlderKafkaIT`; `DemoIT`, `RunbooksIT`, `LostRegionIT` |

### Promises without a check

- **A rolling upgrade from 0.2.1 or 0.3.0.** No test starts an earlier release, and the stored samples end at 0.2.0. Only `system-tests/by-hand/pair upgrade` tries it.
- **P7 with** over 240 partitions, a commit repeated at a new coordinator, compaction, a throttle, Kafka 4.3, a secured pair, a restored cluster, any client but Java and librdkafka, or a real loss of power.
- **P6 after a region's loss of power,** in effect. None of [twenty such rejoins](client-matrix.md) had a suffix.
- **The Go libraries,** whose program is not in the repository. Flink's Kafka source. kcat at a failover.
- **`switchover` tries three times,** and an interrupted `--leave-first-copies` resumes.
- **On real processes:** a pause of under 10 s with a frozen node, and a driver that freezes just after an offer.
- **Problems whose code no test names:** `access-refused`, `authorizer-differs`, `broker-silent`, `cleaning-hold`, `commits_held_back`, `copies-differ`, `cut-stuck`, `epochs-low`, `equal-node-ids`,
  `following-listener`, `max-loss-too-low`, `missing-grants`, `no-controller`, `no-following-listener`, `no-quarantine`, `one-replica`, `recovery_point_stalled`, `release-too-old`,
  `small-socket-buffers`, `sync-failing`, `topic-refused`, `transaction-version`, `witness-only` and `witness-silent`. Some may be tested by their text. Nor does one name `--abandon-replay` or `--skip-peer`.
- **Only by name or by hand:** `early-deletion`, a stale commit after five minutes, chains, full disks, growth, and moving from MirrorMaker. The dashboard was never opened.
- **The limits of** 70,000 topics a link and 10,000 links a witness. The figures at full size come from one run each.

## Drills

The seeds were drawn at random, and committed before the runs. All ran on 4302e84b with librdkafka, three side by side, on 32 cores at a load average of up to about 190. No seed was run again, and no rule was changed.

### `chaos-small`: all three failed

| Seed | Records | Violations |
|---|---|---|
| 275009 | 612,516 | `no-fatal-error` 20, `only-sent-records-stored` 94, `no-record-skipped` 6, `steps-done` 1, `clients-resume` 24. It stopped after the unclean elections, with one switchover and one failover done |
| 538290 | 775,205 | `no-fatal-error` 20, `only-sent-records-stored` 52, `no-record-skipped` 4, `no-unexplained-error` 1 |
| 397591 | 734,670 | `no-fatal-error` 20, `only-sent-records-stored` 47 |

A report lists eight violations of a rule at most. All that are listed but one come from librdkafka at the writer's own unclean election, which no drill had combined before. None was traced to a flip.
That stock Kafka would do the same is inferred, and **has no control.**

| Cause | Evidence |
|---|---|
| The election loses acknowledged batches, and librdkafka's idempotent producer takes "out of order" as fatal | All three runs, at the election's end. The five named partitions that were looked up each have a tear |
| The drill's script then dies with sends unrecorded, so stored records look as if nobody sent them | Every listed one is librdkafka's. In 538290 that also costs three skips their excuse: they lie in the tear, which the groups had read |
| **A lagging librdkafka member skips.** Told of the truncation, it seeks there and drops its queue | In 275009 it skipped 3 to 77 surviving records in six partitions, each time up to the tear's start. The fourth skip of 538290 lies within a tear. It is [a known fault of the client](own-positions.md), but here nothing dismisses the member |
| **librdkafka 2.13.2 deadlocks** | In 275009 one member stopped for good. Its main thread was handling an OffsetForLeaderEpoch whose broker was being removed, and waited for the client's lock. That broker's thread waited for a partition's lock, in `rd_kafka_toppar_forget_leader`. The process was killed so that the check could run. Holding such answers back after a failover may make this likelier |
| Kafka logs a missing index file and rebuilds it | Once in 538290, as a broker started after its disk was full. Probably a gap in the list of expected lines |

So **0.4.0 has no passing `chaos-small` run here.** These results say little of librdkafka's producers at the later flips, since they had died by then.

### Zero loss

| Profile | Seed | Records | Result |
|---|---|---|---|
| `zero-loss` | 932382 | 104,098 | Passed. Lossless, with 9,116 records checked for P7 |
| `zero-loss` | 272875 | 103,962 | Passed. Lossless, with 16,202 |
| `zero-loss-degrading` | 678196 | 102,001 | Passed. Its report did not say lossless, so P7 was not checked |

Seeds 556731 and 288643 of `chaos-zero-loss`, and 775279 of `chaos-degrading`, were drawn and not run. No run of either profile has passed.
