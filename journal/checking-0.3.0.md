# Checking 0.3.0: changed tests, promises without a check, and eight drills

**Problem.** Release 0.3.0 changed behaviour that existing tests pinned, so the same commits changed those tests and the drill's
checker. A test that is edited beside its fix can be edited until it passes. So a model that wrote none of the code read every such
change since 0.2.1 (eb40e25) against the promises, listed the promises afresh, and ran drills with seeds fixed beforehand.
Every judgement here is model-made, and comes from reading unless it gives a run. No fault was planted in the product to see a new test fail. The first reading ends at cb8493b, and "mended" means by then.
A second one, by another model that wrote none of it, covers [the changes up to 1d81def](#changes-after-cb8493b). A third covers [the recorded resets](#the-recorded-resets) and the last three drills.

## The checker's changes

| Change | Verdict |
|---|---|
| A member may go back once in a partition, within 30 s of a failover (`Places`, `failoverJustBefore`) | Sound. P3 forbids skips, not repeats. `no-reread-below-commit` still bounds how far it goes back, a switchover earns nothing, and `PlacesTest` fails a second time |
| `AbortCheck` judges only failovers | Sound. A switchover now carries open transactions, and `transaction-outcome-kept` judges them |
| What a loss of power took need not be reported or quarantined (`lostWithPowerFrom`) | **Too wide.** It starts at the first offset that *any* replica lost, where P6 excuses only what the elected one lost. Each replica's loss is drawn from 30 s of log, so that offset nearly always lies below the cut, and P6's rules on the old writer then check nothing in the partition. The manual said "every replica", and was changed to match Kafka's election |
| `open-transaction-goes-on` (`CrossingCheck`) | New. It saw a refused commit but not a failed send: mended. Any fault excuses it, and in the `chaos` profiles every switchover has one, which leaves only the switchover's own report there |
| A fenced producer of transaction version 1 is excused (`CrossingCheck.explain`) | Narrow enough: once, and only for an unanswered commit that overlapped a failover. It had no test: mended, with six cases |
| Exported records with `before_cut` are left out | The checker takes the export's word. It would miss a surviving record that is exported so |
| `pipeline-at-least-once`; members that pause, have static IDs or commit without epochs; Kafka's default delay before a first rebalance | Stricter |
| A flip's time includes its transactional producers | Stricter. `CheckerTest` expects 11.0 s for its story, and still holds the old 6.51 s for reads |
| `chaos` gains a replaced standby and losses of power | Harder. A lagging or an unclean failover now comes in a third of the seeds each, not half, and an old seed draws another run. `ProfilesTest` expected 6 of its 12 lists of steps: mended |

## Changed and deleted tests

| Test | Verdict |
|---|---|
| `GroupsIT`, stale commits; `EpochlessCommitsTest`, replaced by `VerdictTest` and `ConsumersIT` | Was looser, because the product was. 0.2.1 lowered a stale commit without an epoch to the cut. It is now refused, which is as safe, but it was stored if the group had no offset there, so the test's groups were given offsets. 04962b7 doubts it for five minutes, as 0.2.1 did, and the groups have no offsets again. The test also expected such a commit to be stored one flip later: mended in the product |
| `RunningClientsIT`, transactions | A client of transaction version 1 could be fenced once at the failover in any call, where the promise allows it only in a commit. Mended for Java and librdkafka |
| `RunningClientsIT`, kafkajs and kafka-python | New clients, whose workload and limits were eased after they were added: one partition a send, deadlines of 20 s, a new producer at a switchover, and no check on repeated reads. The manual states the libraries' faults. That is fair only if stock Kafka needs the same. [A control](aborting-after-a-failover.md) is reported to show so; it was not repeated here |
| `Fleet.awaitWork` no longer fails | Sound. It records the failure, and both of its callers assert on it |
| `ProducersIT`, `UnluckyProducersIT`: a repeated commit of version 1 is fenced, not confirmed | Sound. The old answer could be false. One case lost its assertion for clients other than Java's: mended |
| `ProducersIT`, `TwoLinksIT`: a switchover aborts nothing | Stricter. `WholeTransactionsIT` keeps the old case under `--abort-open-transactions` |
| The protocol simulation | Harder: restores, automatic failovers and ten more weakened rules. A restore waived "a switchover loses nothing" for earlier switchovers too, and only the newest protocol version ran: both mended. With the same 3,000 seeds, runs that kill the new writer and the witness at a handover fell from 4% to 2% |
| `OneWriterIT` takes over without `--vouch-peer-dead`; `TransitionsTest` expects an armed handover | Sound, since a switchover stays armed. The unarmed handover of a pair on two releases now runs only in the simulation |
| `OperationsIT`, an old writer that is unlinked without a rejoin | **Looser, because the product is.** Its open transaction used to be aborted for it. The test failed, and now aborts it itself. One whose producer has gone holds readers up until its timeout, as the manual says, and has no test |
| `OperationsIT` with `--abort-open-transactions`, and ten exported records for nine | Sound. Those cases test aborts at a cut, and the tenth record lies before it |
| `ConsumersIT`, share groups, waits for Kafka to store a start offset | Added after one failure, whose cause is unknown. It matches the manual, and eases only the bound on repeats, not the check for skips |
| `LargeCutIT` kills the leader during the failover; `ReconciliationIT` expects an incomplete account | Harder faults, but both now ignore some exit codes, and the first no longer reads the failover's report |
| `--depose-live-writer` and `--drop-in-use` in several classes | Sound. `OneWriterIT` and `GuardsIT` test the refusals |
| `LinkLifeIT`, deleted topics and permissions; `GroupsIT` on unsupported share groups | Sound. `DeletedTopicsIT`, `PermissionsIT` and `ConsumersIT` test the new behaviour in more depth |
| `ClampTest`, `ScenarioTest`, `WitnessLedgerTest`, `RunbooksIT`, `WithoutPointIT`, `RangeReplayTest` and the rest | They follow new rules or signatures. No time limit or seed was eased |

No new test was found that cannot fail. `LossIT` came nearest, since none of its failovers had to lose anything: mended.

Of the log simulation, only the invariants and the world were read. The suite runs seeds 0 to 999, and two later ones, 9737 and 24568, failed until d732cd5. It now runs those too.
The suite takes out two of its 27 fixes. Its waivers were added as seeds failed, and two are wide, as its page now says:

- One lossy election of a compacted log waives `dropped-is-quarantined` and `open-transactions-end` too, for the rest of that run.
- `suffix-kept-until-rejoin` ignores every transactional batch.

The waivers for epochs below a lost log start and for a follower whose leader is unsettled are narrow, and describe Kafka's own behaviour.

## Changes after cb8493b

No seed or time limit was eased. One workload was, in `AcknowledgedWrites`. The first three rows answer [the failures of the first two drills](#drills). None of the three has a test of its own.

| Change | Verdict |
|---|---|
| `Worker.timedOut` takes a retriable error for a timeout once the record is 115 s overdue | Sound. Kafka's `Sender.canRetry` gives up at the delivery timeout of 120 s with the last error. The record counts as unknown, as after any timeout, and an error that is not retriable still fails. The 115 s count from the schedule, so a producer that is behind earns the excuse sooner |
| `StockGroup.pauseAnother` ignores "No current assignment" | Sound. It covers only `pause` and `resume`, so the same error from `poll` still fails. The member pauses again after its next poll |
| `explained-errors.txt` accepts a fenced transaction coordinator's marker at a group coordinator | The line is Kafka's own, and was already accepted for other partitions. It needed no fault, though its reason is a frozen coordinator, so it would have hidden a wrong coordinator epoch after a clean switchover. Since d26bcfb it needs a pause somewhere in the drill. **The older pattern still needs none** |
| `LongOutageIT` expects a plain commit to wait | Sound, and stricter. The old test expected it to cross without output that was acknowledged before it, which P3 now forbids. The new one waits until the shadow is read, holds both kinds of offset for 3 s, sees them cross with the output, and keeps the failover |
| `GroupsIT`, `VerdictTest`, `ConsumersIT`: a group's first commit | Stricter. One gap in P3 remains, which `VerdictTest` pins and the manual states: five minutes after a failover, a stale first commit without an epoch is stored. `GroupsIT` must now reach its twelfth case within those five minutes |
| `LostRegionIT` reads a group before it sets its offset | Sound. It changes only the set-up, in the way that the manual asks of the Admin client. It also shows a cost: a bare `alterConsumerGroupOffsets` for a new group can be refused in those five minutes |
| `ReadinessIT` sets the share groups' defaults too | Sound. Kafka wants each default within its limits. The limits that `check` must name are listed before that, and no assertion changed |
| `RunningClientsIT` lets kafka-python read again (8761e40, just before cb8493b) | **Looser than its control.** Stock Kafka is reported to repeat one to three records after a broker's death, and the failure was six at a switchover, with no cause sought. The check was dropped for that library and not bounded, so nothing checks the manual's "a few". P3 allows repeats, and the check for skips stays |
| `AcknowledgedWrites` awaits its send before it commits | **An easier workload after a failure,** with the same assertions. `LossIT` hung once before its first failover, and the coordinator had logged a commit in state `EMPTY`. Kafka's `Sender` reads `hasIncomplete()` before it takes the lock under which it picks `EndTxn`, so a commit can overtake its record. That this happened is inferred, and was not reproduced on stock Kafka |
| `Specimens` builds a valid `NameClusters` | Sound. The record refuses the names that were drawn for it |
| `StreamsThreadsIT`, and new cases in `LogSimulationTest`, `LostTransactionsTest` and `WitnessServerTest` | Additions, each of which can fail. `StreamsThreadsIT` provokes a race, so a pass does not prove its absence |

## The promises, and what checks them

Names in lower case are rules of the drill. The suite runs the `smoke` and `chaos-short` profiles, with one seed.

| Promise | Checked by |
|---|---|
| P1: the same offsets, an exact prefix, a reported cut, a lossless switchover | `copies-equal`, `replicas-equal`, `acknowledged-record-kept`, `cut-reported-exactly`; `MirroringIT`; both simulations |
| P2: one writer, and a lease of 4 s | `one-writer`, `lease-ends`; `OneWriterIT`, `LeaselessIT`; `ProtocolSimulationTest` |
| P3: no skip | `no-record-skipped`, `no-reread-below-commit`; `GroupsIT`, `ConsumersIT`, `RunningClientsIT` |
| P3: no commit or deletion survives without its causes | `pipeline-at-least-once` for commits; `CausesIT`, `LossIT`, `CausesTest` |
| P4: no duplicate, and no false one | `no-duplicate`, `no-false-duplicate`, `producer-order-kept`; `ProducersIT`, `TornRetryIT`, `ForgottenBatchIT` |
| P5: whole transactions at a failover | `transaction-whole`, `open-transaction-aborted`, `pipeline-exactly-once`; `WholeTransactionsIT` with `WithoutPointIT` as its control; `PointSimulationTest` |
| P5: open transactions cross a switchover; none spans links | `CrossingTransactionsIT`; `WholeTransactionsIT` |
| P6: suffixes are reported, quarantined and never return | `suffix-reported`, `suffix-quarantined`, `suffix-stays-gone`; `SuffixIT`, `LargeCutIT`, `ReconciliationIT` |
| They hold for a region that is rebuilt or restored | `LostRegionIT`, `WritersDiskIT`; both simulations; `chaos`, for a standby |
| Compaction and retention lose nothing unreported | `latest-value-kept`; `OutageIT`, `CompactedCopiesIT`, `MirroringIT` |
| A repeated or interrupted flip ends with one writer; a handover is taken back | `LinkDriverIT`, `AutoFailoverIT`, `ScenarioTest` |
| An offline partition holds up no other at a failover | `SuffixIT`, `GroupsIT` |
| Running clients follow a flip; direct listeners refuse for good | `clients-resume`, `no-fatal-error`; `RunningClientsIT`, `ProducersIT` |
| Producer IDs are disjoint, and zombies stay fenced | `LinkLifeIT`, `ProducersIT`, `FailoverAbortsIT` |
| It fails closed, and leaves plain Kafka behind | `InstallIT`, `FenceTest`, `LinkLifeIT` |
| Twinlog's calls obey Kafka's logins and ACLs; permissions cross | `SecurityIT`, `PermissionsIT` |
| The limit of about 2,000 flips is announced and enforced | `TransitionsTest` |
| Kafka 4.3 works | `InstallIT`, `OlderKafkaIT` |
| The demo and the runbooks work as written | `DemoIT`, `RunbooksIT`, `LostRegionIT` |

### Promises without a check

- **P7, zero-loss topics,** is not built. The manual promises six.
- **A rolling upgrade from 0.2.1.** Only the protocol simulation runs the older protocol version, with both sides on the new code, and the stored samples end at 0.2.0. Only `system-tests/by-hand/pair upgrade` tries it.
- **"Every client that works on stock Kafka."** Sarama, kafka-go, franz-go, Flink and Connect are in no test, although their faults led to this release. The drill has only Java clients.
- **P6 after a region's loss of power,** in effect (above).
- **A restored writer and an automatic failover under load.** Both are tested only on quiet pairs and in simulations.
- **Deletions that stop waiting after ten minutes** have a unit test, but their `early-deletion` event has none. Neither has `equal-node-ids`.
- **Only by name, outside the suite:** chains of clusters, full disks, failed log directories and growth over fifty flips. Clock rates that differ are only simulated.
- **The README's figures** at full size come from one run.

## Drills

The first five runs failed, and every cause points to the drill and not the product. After the drill was mended, [three fresh seeds passed](#on-b04d26a).

### On cb8493b

Two runs of `chaos-small`, side by side. The seeds, 486978 and 487022, were drawn at random and committed before the runs.
Both ran on cb8493b, on a 32-core machine whose load average was 100 to 500, mostly from other work.

**Both failed, and neither broke a rule of P1 to P6.** Neither seed was run again. The causes are inferred from logs and code, and e069abe mends all three. None came back in the next runs, which need not have met them.

| Seed | Records | Transactions | Violations | Likely cause |
|---|---|---|---|---|
| 486978 | 1,146,223 | 5,075 | `no-fatal-error`, 2: a pausing member on the consumer protocol got "No current assignment for partition" just after two of the three failovers | The load. `StockGroup.pauseAnother` pauses what `assignment()` gave, while the client's own thread takes the dismissal. No stack trace was recorded, so a throw from `poll` is not ruled out |
| | | | `no-unexplained-error`, 1: a group coordinator logged a marker from a fenced transaction coordinator | The checker. A paused broker was waking, and Kafka rightly refused its older epoch |
| 487022 | 1,101,762 | 4,089 | `no-fatal-error`, 26: in the eight that are listed, the probe's sends failed with `NotLeaderOrFollowerException` | The overload. Two unclean elections took 122 s, and the delivery timeout is 120 s. Kafka's producer then gives the last error, and `Worker.send` excuses only a timeout |

### On 03a9873

Three runs of `chaos-small`, side by side, with seeds drawn at random beforehand. Each took seven to eight minutes on the same machine, at a load average of about 30 to 140.

**All three failed one rule of P3, `no-reread-below-commit`, and no other.** No seed was run again.

| Seed | Records | Transactions | Violations | After |
|---|---|---|---|---|
| 910389 | 693,525 | 9,620 | 22 | Each of its three unclean elections |
| 963079 | 596,052 | 7,717 | 7 | Its one unclean election |
| 265034 | 609,835 | 8,154 | 9 | The second of its two |

In all 38, `group-9` read a partition again from offset 0. It is the member on the classic protocol that commits without leader epochs. The clients' records show the same for each:

- It happened 7 to 13 s after the writer's own unclean election, with no flip in between.
- The group's last commit lay in that election's tear, and past every offset that had been acknowledged since.

In the two runs whose coordinator logs were read, the group had rebalanced under a second before.

**The likely cause is a gap in the drill.** The member resumes from a commit that has no epoch to validate, is told that it is out of range, and `auto.offset.reset=earliest`
sends it to the start, as on one stock cluster. `GroupCheck.startedOver` excuses exactly that, but needs an `OutOfRange` event. Light groups and direct readers record one, and `StockGroup` resets silently.
Offsets that the product had lost would look alike, but would not spare the partitions without a tear. Neither a run with a fix nor a control on stock Kafka confirms this, and it is not known why the first two runs did not show it.

### The recorded resets

Since b2961c1 such members reset by themselves and record it. None of the five runs above had that change.

**The change is sound, but the excuse that it reaches was too wide.** It alters no rule. `ExpiryCheck` fails a reset that no tear explains, and a member that finds no offset records nothing.

It accounts for seed 910389's last eight violations, which lie close to a failover. They came at 07:26:14, 7.2 s after the election and 4.5 s before the failover began.
In each of those partitions a light group was told within 0.1 s that its own offset was out of range. After the failover the member resumed near its commits.

The three recordings were checked again, with events added in memory. The added resets are inferred: each names the member's last commit. The replay judged the clients' records only, and not the rate.

| Added | Violations | If a reset excuses only the next read |
|---|---|---|
| Nothing (910389) | 22, as in the run | Not tried |
| A reset before each re-read (all three) | 0 of 38 | 0 of 38 |
| Those, and a planted return to offset 0 after 910389's last failover, in a partition without a reset | Caught | Not tried |
| The same in a partition with a reset | **Missed** | Caught |

`GroupCheck.startedOver` let one reset excuse every re-read until the next commit that must be kept. In `failover-unclean` the failover may undo all commits since the reset,
so an offset that it lost there passed. Light groups already had that gap, and b2961c1 extended it to these members. No recording shows such a loss. Since ee4c8e6 a reset excuses only the next read.

The checker also takes the broker's word that an offset within the tear is out of range, and does not compare it with the log's end.

### On b04d26a

Three runs of `chaos-small`, side by side, with seeds drawn at random beforehand. Each took about seven minutes on the same machine, at a load average that reached at least 165.

**All three passed.** No seed was run again. Each had two switchovers, three failovers and two unclean elections.

| Seed | Last failover | Records | Transactions | Resets that `group-9` recorded | Violations |
|---|---|---|---|---|---|
| 701367 | `failover-power-loss` | 617,365 | 8,004 | 7 | 0 |
| 637523 | `failover-unclean` | 586,216 | 7,513 | 9 | 0 |
| 716002 | `failover-unclean` | 608,696 | 7,028 | 16 | 0 |

Each run met the case that failed the three before it, and the member was indeed told that an offset within a tear was out of range. There is still no control on stock Kafka.
The checker of b04d26a has the wide excuse, but the passes do not rest on it: the clients' records also pass when a reset excuses only the next read.
