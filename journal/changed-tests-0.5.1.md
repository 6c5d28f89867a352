# A second reading of the tests that 0.5.1 changes

A model that wrote none of the changes read b2c90192 to b8144c14. By reading only: nothing was run. Later commits were not read, except SimPermissions.

## Objections

| Test | Change | Verdict |
|---|---|---|
| Drill, `Stage` | Consumers' rebootstrap trigger goes from 2 s to 30 s | **Workload changed**, and the product did not. history-3 is not fixed for the 0.5.0 manual's setting. Keep it open with an expected failure at 2 s, and revert unless a silent-region drill passes. `Client.settingsForSilence` still has 2 s |
| `application.js` | Endless retries, and 60 s a send | **Looser** (was about 10 s). The run on stock Kafka justifies the retries. Allow 60 s only across the failover |
| `asynchronous_writer_loses_power` (new) | 75fa6dcb drops the check that the old writer keeps its offset | **Looser**, with no reason given. Restore or replace it |
| `receipts/OverloadTest` | Deleted with its class | **Five tests have no equivalent**, since S9's bounds are withdrawn. The others have successors in `BrakeTest`, `PushbackTest` and `ManyBrokersTest` |
| `LatenessTest` | A crawl is never overdue | **Reversed**: S5 changes. Strict for the new rule |
| `ManyBrokersTest` | New model and a larger backlog; a stalled log may be held | One assertion is **looser**, as the new rule requires |
| `PermissionsIT`, `standby_prunes_users` | A deletion on a cut-off standby must be refused | **Reversed**: A8 is withdrawn. Strict for the new rule. `revocationsOnBothSidesOfAFailoverHold` still covers the old writer |
| `members_at_a_take_back`, `stale_refusals` | Now synchronous | They keep their triggers, but no other asynchronous test of these rules was found. Pin them |

## Accepted

| Test | Change | Verdict |
|---|---|---|
| `LostRegionIT` | Adds `--accept-loss`; pinned again | Same assertions. `deletion_spoils_no_copy` tests the refusal |
| `SecuredMigrationIT` | Narrower ACLs, and a new refusal | Stricter. Needs an upgrade step |
| `SimPermissions` (read before it landed) | Skips a writer restored to an earlier generation | A new, narrow excuse that fits the check's premise. Record seed 2231: with both clusters restored, old permissions are served |
| `SimChoices`, `LogSimulationTest` | The operator answers for a log below its cut; a new check; two known seeds become expected failures | Stricter on safety, with a narrow excuse for liveness |
| `World` | Draws versions 4, 5 and 6 | Version 4 keeps its share. `WITNESS_FORGETS_GRANTS` is reported as marginal |
| `Promises`, `Weakening`, `SimOperator`, other simulation support | Two invariants and three weakenings; follows a new remedy | Stricter |
| `ScenarioTest` | `sync` overlaps the lease wait | As strict |
| `CoordinatorSimulationTest`, `CutoverTest` | More modes, faults and weakenings | Stricter |
| `ShareFenceTest`, `SlowOrLostTest` | Another error code; a renamed limit | As strict |
| `MergeTest`, `PlaceholdersTest`, `Succession*Test`, `LeavingSimulationTest` | New arguments | As strict |
| `CoordinatorGateTest`, `TransactionFenceTest`, `DisksTest`, `ComparisonTest`, `CausesTest`, `sim/OverloadTest`, `SilentStandbyTest`, `OlderKafkaIT` | Added checks | Stricter |
| `DrillIT`, `RunningClientsIT` | Gain synchronous twins | The asynchronous assertions are unchanged |
| `Frameworks.recoverFlink` | Follows the manual's new steps | Same final assertions. The old steps are no longer tested |
| `DeletedTopicsIT`, `changes_wait_for_the_standby`, `lost_below_the_cut`, `marker_lost_below_the_cut`, `lossless_on_a_link_of_some_topics` | They required a bug | The replacements are as strict or stricter |
| `share_acknowledgements`, `split_transaction` | Expected failures must now pass | Stricter. The first now covers only a synchronous link |
| `hanging_at_a_lossless_failover`, `id_changes_links_at_a_switchover` | Added checks | Stricter |
| `share_state_away_at_a_switchover` | Awaits the early refusal | As strict |
| `slowed_until_level`, `monitoring`, `new_writer_loses_power`, `default_mode`, support | Wording, or moved code | As strict |
| Other tests that became synchronous | Mode | No lost trigger was found. Most were judged by their descriptions and fault calls |

## Manual

| Page | Change | Verdict |
|---|---|---|
| synchronous.md | A crawl never degrades; slowing has no bound; writes wait while a log is in doubt | S5, S9 and W3 lose availability. Record that, with upgrade steps |
| permissions.md | A standby refuses deletions | A8 is weaker |
| links.md | `link delete` in a first copy may need `--accept-loss` | K7 now holds by a refusal. Needs an upgrade step |
| migration.md | One more privilege, and `--exclude-principals` | M6 and N5 need upgrade steps |
| guarantees.md | Three caveats are narrowed or removed | Stronger |

## What followed

| Objection | Answer |
|---|---|
| The drill's trigger | Reverted, and [the bug](bugs/advised-trigger-rebalances.md) stays open with an expected failure |
| kafkajs's retries | The test fails if a send needs more than the default's tries, except after the failover |
| The dropped check of the old writer's offset | Restored |
| The two cases that became synchronous | Asynchronous again |
| Promises A8, S5 and S9 | They are changed by the fixes for K69 and for slow standbys. The changelog has the upgrade steps. A new link's first copy slows nobody again |

Later, another model accepted kafkajs's expected failure in `SynchronousClientsIT`, but noted that it skips whatever the cause.

`logs/follower_below_the_standby.py` needed 18 MB appended without a receipt, which pushing back now prevents. Its records and the follower's fetches are now a tenth the size.
A model that did not write that change found it as strict: the follower still needs 20 fetches, and the assertions are the same.
`groups/own_groups.py` was tried on a synchronous link, never reached its trigger there, and is asynchronous again.

## The later changes

Another model that wrote none of them read ac724613 to 485f37ab, and d1187c78. It too ran nothing.
K numbers are rows of the list of 0.5.0's known bugs. Other letters name the promises of 0.5.0's manual.

### Found looser, or no longer tested

The next table says which of these were then restored.

| Test | Change | Verdict |
|---|---|---|
| Drill, `LightGroup` | After `UNKNOWN_MEMBER_ID` it reads its offsets again. That used to fail the run | **Looser.** Only a lossy failover may cause that refusal, but it is excused at any time |
| `short_writer_keeps_waiting` | The line is cut before the loss of power, and no longer just after it | **Timing changed.** The old order is said to hold still, and has no test. It has since been put back |
| `SimNetwork` | In stories, a caller moves on from a frozen broker that it has tried | **Looser**, after `UnattendedTest` failed. [The cause was foreseen](a-silent-standby.md), but this failure was not traced |
| `TwoLinksIT`, `CrossingTransactionsIT` | Now synchronous | **Asynchronous links lose these tests** of transactions through a switchover. `onlyALinksOwnOffsetsNeedItsLeaseToCommit` can now pass for want of a receipt, without its rule. Both have since been put back |
| `MirroringIT`, `CompactedCopiesIT` | Now synchronous | The triggers stay. Asynchronous links lose both tests of compaction at an unclean election, and keep the simulation. The second has since been put back |
| `members_before_the_link` | Drops "no member went back before its start" | **Looser**, as the price of K17's fix. It newly requires that nothing is skipped |
| `replaced_at_a_flip` | The dead classic member beats every 500 ms, not every 3 s | **Workload eased**, since the short session now needs a measured pace. It gains a check of slow members |
| `late_lifting` | An expected failure now passes | **Narrower:** a cut-over is first given up, and the fence may take 45 s to return, not 8. The writes in between have no expected failure |
| `recent_backup_of_a_standby` | The same | More checks, but it **waits 3 s** to avoid what is left, which has no expected failure |
| `commit_without_its_marker` | Takes in two expected failures | Stricter on outcomes. But the writer now mends the markers first, so **no test reaches** a failover's use of the markers that the standby dropped |
| `SimChoices` | In two scenes the operator answers although unclean elections are on | Right for the accepted restore. **Looser** for the half-copied writer, whose election the standby should follow unasked. That was then taken out, and the test passes |
| Cases' `pair()`, `kubernetes_files`, `LostRegionIT`, `by-hand/pair`, `upgrade.py` | They set `link.id` | **They accept a break of N5:** `check` now fails on a pair that was set up as 0.5.0 allowed. No upgrade runs without the setting |

### What followed that

| Test | Now |
|---|---|
| `LightGroup` | **Restored.** The refusal is excused only within 30 s of a lossy failover |
| `short_writer_keeps_waiting`, `SimChoices` | **Restored** |
| `late_lifting`, `recent_backup_of_a_standby` | Each ends with an expected failure, which may also pass. The second's is for a restarted witness; a snapshot of the last second still has none |
| `replaced_at_a_flip` | The default heartbeat is back, but the member now lives 7 s longer. One that dies before two heartbeats is not tested |
| `commit_without_its_marker` | A unit test covers the dropped markers. A later form lost the version 2 marker that never crossed, and has it again |
| `SimNetwork` | **Stays.** By its author's reading it is kinder than the real client, which can meet the frozen broker twice |
| The four classes that became synchronous, `members_before_the_link`, `link.id` | **Stay.** No test shows that a member from before the link keeps its start at a lossless flip |

Two fixes were then partly undone, and their new checks went with them. Against ac724613:

| Test | Change | Verdict |
|---|---|---|
| `CareerTest`, `commit_without_its_marker` | Version 1 markers are [written only on proof](lost-markers.md) | K42's expected failure is back, with a reboot added. K43's rest, in which the next transaction takes that part in, **has none** |
| `degraded_link_fails_over`, `lost_group` | K18 is open again for consumer groups | An expected failure, as before |
| `LogSimulationTest` | K102's two seeds run with another fix taken out | **They no longer show the bug on the whole product**, where the first seed now misses it |

### As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `never_means_never`, d1187c78 | Leaves `never` before it tests an unheard `--mode sync` | As strict: another refusal had come first. The later round trip of 150 ms serves a new step |
| `share_start_not_crossed`, `StaleDeletionsTest`, `late_deletion` | A new `latest` share group starts before the loss; a late deletion is refused | Reversed, since they required K18 and K23. Strict for the new rules |
| `what_does_not_cross`, `changes_wait_for_the_standby`, `deleted_under_a_transaction`, `forgotten_producers`, `LineagesTest`, `LostStampsTest` | They required a bug | The replacements are stricter |
| `RouteTest`, `FollowingTest` | No client is sent ahead; the second goes with that route | Stricter |
| `ConsumersIT`, `UnreadAnswer`, `OperationsIT`, `ProducersIT` | They read an old writer under Twinlog's client ID | Same assertions. `degraded_link_fails_over` tests that others get nothing |
| `WritersDiskIT`, `restored_writer_lacks` | The backup is isolated and vouched for | Same assertions. The old staging needed K46 |
| `MirroringIT` | Stops the cleaner before the election | Same assertion. The marker now returns, so a second cleaning would be right |
| `paused_buffers`, `short_offsets_shadow`, `results_on_an_absent_broker` | Passing cases become expected failures | No check is lost: each pattern matches only one last check, of a bug that was there before |
| `CausesTest`, `OwedResetsTest` | Renamed as known issues | Same assertions |
| `own_positions`, `unknown_starts`, `start_behind_the_records`, `limits_of_a_lossy_failover` | Parts move, mostly to a degraded default link | Failures that were expected must now pass |
| `ReconciliationIT` | A replay that leaves a transaction out must exit with 1, not 0 | Reversed, with the same checks of what is written. A script can notice it |
| `ScheduleTest` | The suite runs more jobs at once | Follows the runner. No test's limit changed |
| `SynchronousTest` | Runs with and without the vouch | As strict |
| `LogSimulationTest` | One weakening breaks another invariant; a known seed must pass | Stricter. No seed changed |
| `CutoverTest` | A second order, before which `torn` is cleared | Stricter: the first order is judged before that |
| `SimCluster`, `Faults`, `StrayWitnesses`, `SimOperator`, `World`, `CoordinatorSimulationTest` | More faults, and fewer exclusions | Stricter |
| `share_group_missing_after_a_flip` | Must pass; watches until two commits have crossed, not for 10 s | Stricter. The opening, where the bug was, is still watched |
| `FranzGoIT`, `DeposedLeaderIT`, `ForgottenBatchIT`, `AbortIndexIT`, `LeaderlessMarkerIT`, `backup_with_link_id` | Now synchronous | No rule that depends on the mode was found |
| `Client.settingsForSilence` | Consumers' trigger is 30 s | Only a benchmark and two new applications use it. That benchmark's figures no longer compare with 0.5.0's |
| `Launcher`, `Client`, `lib.py` | Cheaper options for JVMs | No limit changed |
| Cases that use `expect` | They go on after a failure | As strict: `main` fails at the end, and none of them is an expected failure |
| All others | `known` removed, checks added, or code moved | Stricter, or the same |

### Promises that read differently

| Promise | Now |
|---|---|
| A5 | Denials and revoked grants of principals with `All` or `ClusterAction` cross |
| G5 | On a following listener, a stale commit without a member can be refused, where it was stored as the cut |
| G6 | For five minutes after a lossy failover, a new `latest` share group gets records from before it began. A member whose start is unknown reads the whole log |
| G7, C6 | On a following listener the refusal of `DeleteRecords` lasts until the next flip, and such applications need a hand |
| C4 | An old writer before its rejoin, and a writer without a lease, serve no linked records |
| L2 | Only the loss of the chosen election is followed. The brokers' own files no longer allow one |
| W3 | Writes wait if a crash takes a partition offline while the standby is away |
| S5, S9 | A copy that receives bytes escapes the 10 s. Halving ends by 120 s, but slowing to nine tenths has no limit |
| O1, N5 | `check` fails without `link.id`, although a failover would work |
| F11, N5 | Until the first pin has settled, a failover needs `--vouch-peer-dead` |
| R1, N5 | `replace-standby` on a known backup needs `accept-restore` first |

## The third set of changes

A third model that wrote none of them read 6fd3c228 to 88ded5da, and ran nothing. `SimNetwork` is restored.

| Test | Change | Verdict |
|---|---|---|
| `backup_before_an_added_topic` | Two isolated starts are added. Behind the cut line it watches for a wrong acknowledgement for 10 s, not 15 | **Looser** in that wait |
| `librdkafka_leaves_an_isolated_writer`, by hand | Now an expected failure | **Looser:** it accepts any number of stuck producers, and so the original bug |
| `advised_settings` | The cooperative assignor, and a failover after the trigger has fired | Harder timing. **But no test is left for an eager assignor whose trigger outlasts the outage** |
| `ProtocolSimulationTest` | A remembered seed is tried before the search | As strict. Each seed is among the same 20,000, and must break the same invariant |
| The simulated network and disks | Calls no longer avoid a frozen broker, and disks have pulses | Stricter |
| Eleven cases of groups | They run on a default link | As strict. Eight made their link synchronous anyway. `log_in_behind_a_cut_line` keeps an asynchronous twin without logins. `members_without_a_lease` and `restored_offsets_only` no longer run asynchronously, but no rule for that mode alone was found in them |
| `limits_of_a_lossy_failover` | Two mended limits go, and two others come | As strict. `degraded_link_fails_over` now requires the mended ones, on a default link |
| `closed_partition`, `revocation_of_a_mighty_user`, `throttle_is_overdrawn`, `backup_of_an_earlier_link` | Now expected failures, for a new last assertion | As strict. The old assertions come first, and match no pattern |
| `recent_backup_of_a_standby`, `version_1_marker_that_never_crossed` | More forms, and more expected failures | As strict |
| `cut_over_fences_own_producer` | Moved into the suite | Stricter |
| `degraded_link_fails_over` | It finds the old writer's suffix in its files, not by the log's end | As strict. That is only a precondition |
| `LastOffsetsTest`, `revocation_of_a_mighty_user` | One assertion of each is reversed | Right, since each required a bug |
| `LogSimulationTest` | One of K102's seeds runs on the whole product again | Stricter |
| Light sandboxes | The relay runs without the optimizing compiler | No limit changes, but the relay may be slower in each such test |
| The other changed tests | Added steps, or moved helpers | As strict or stricter |

### More promises that read differently

The refusal of G7 and C6 now also lasts through later flips.

| Promise | Now |
|---|---|
| C2, G2 | Classic Java consumers also need the cooperative assignor. With another they are told to keep the trigger of five minutes, so may not leave dozens of silent brokers within seconds |
| H1 | Narrower in the manual: with the writer dead, a clone lacks commits that a failover keeps. The bug is open |
| H2 | The standby now waits up to a second for a clone before it truncates |
| S1, S6 | A restored topic is shown before the standby has copied it again, also with `never`. A failover meanwhile is not called lossless |
| S5, S8 | A topic setting that the standby's Kafka lacks degrades the link until it is deleted. With `never`, changes of topics and permissions time out |
| S2, K3 | Two breaches are newly shown, and open. A lossless failover can apply a deletion that timed out while the writer still served the records. A switchover drops a setting that the standby does not know |
| R5, N5 | A cluster on copied files that reaches no other site takes no writes to unlinked topics. A change of the files' owner counts as a copy |
| T1 | At a new leader, a librdkafka producer whose state has expired waits 3 to 4 s. A send with a shorter timeout fails |
| G2, C3 | After a flip, a share group's reset or deletion waits for its members or their session. A list of transactions can fail during a promotion |
| C4 | The deposed writer of a synchronous link answers no check of a position until it rejoins. By reading, a librdkafka too old to check epochs can then miss the error that told it of a truncation |
| F13, B7 | A rejoin also waits for the writer's unsettled transaction coordinators, and, if the cluster has share groups of its own, for their coordinator and every live broker |
| B2, G9 | A rejoin no longer lets a cluster's own share group skip. But it gets again what it had acknowledged beyond its start, also in a topic that lost nothing |
| A5 | A grant of a holder of `ClusterAction` or `All` returns to the standby if a revocation took it and the writer makes it again |
| A2, U6, M3 | Twinlog adds two denials of its own: one on its topics where there is no link, and a mark on a migration's source |
| K8, K9 | A drained topic is now kept. On Kafka 4.3 a restored group can get a namesake's lower offset, and read again |
| O3, O8 | A kept copy's size of zero is shown as `null`. A lossless failover's webhook `id` has a suffix, so a withdrawn verdict comes under another |

## The last changes

A fourth model that wrote none of them read 157b4def to aa6e561e, and ran nothing. `Tears.beyond` then got the form that it asked for. `timed_out_deletion` got its 10 s back, and its first form is `by-hand/stored_deletion_times_out.py`.

### Tests

| Test | Change | Verdict |
|---|---|---|
| The drill's `Tears.beyond` (995a634e) | After a drill failed, an out-of-range answer is judged by the log's end, not by its time | **Looser.** It is right for a log that is still short, and stricter during an election. But after the old window it also excuses a false answer for 10 s once the log has regrown, and for ever if it regrew only by markers or sends with no known offset. To restore it, ask there for proof that the log was short |
| `rejoin_on_a_full_line`, by hand | No longer an expected failure. The command got 99 s to be promotable, and 99 s more to return | It was **looser in time,** since it had 99 s in all. aa6e561e restores that limit, so it is now stricter |
| `timed_out_deletion` (new, then changed in 410091e2) | It waits 30 s, not 10, and the line is cut before the deletion | **Looser** than its first form. No test is left in which the standby has stored the deletion and the line heals |
| `move_between_disks`, `rehearsal_without_the_writer` (410091e2) | The first cuts the moved log back by hand. The second runs with `never` and a longer transaction timeout | As strict in what they assert. The second asks more than the script by hand that it replaces, but no longer on a default link |
| `librdkafka_leaves_an_isolated_writer`, by hand | It accepts no standing producer. A new form with logins accepts one, in one call | Stricter |
| `share_group_has_the_name` | The switchover must be refused, and then keep both commits. The expected failure moves to a failover | Stricter, given that a refusal now stands in for the loss |
| `misleading_answers` | Two answers are now required, and their remainders are expected to fail. The member follows the flip, and is paused until a second into the description | Stricter. A slower member has no expected failure |
| `late_lifting` | An abort and a second migration come before the cut-over, and a second backup is restored | Stricter. The new migration inherits the given-up fence, so the first backup still tests it |
| `from_the_survivor` | A purge must leave the partial range, and take it with `--partial` | Stricter |
| `SuccessionTest` and its model | Two expected failures are now required to pass, and their seeds must fail without each fix. The model's first point waits as the product's now does | Stricter. One new expected failure names a single seed, beyond the default 30,000 |
| `failed_deletion_at_a_failover`, `unknown_setting_at_a_switchover`, `SentPagesTest`, `OwnTopicsDenialTest` | Each expected failure moves to what its fix leaves | As strict or stricter. The first requires its old form only with `CONTROL=1` |
| The other changed tests and support files | Added steps, new arguments, moved helpers, and one expected failure less | As strict or stricter |

### Promises

| Promise | Now |
|---|---|
| F1, F3, K5 | A switchover waits up to 45 s for added topics. It is refused for a permission that the standby cannot apply, or a share group that has a mirrored group's name |
| G2, S2 | A failover still loses that group's offsets. A member that needs over 5.5 s to follow a lossless flip can lose its partitions |
| B7, N5 | `rejoin` returns only within 5 s of the writer, and fails if the backlog has not shrunk for a minute |
| Q10, K10, N5 | A purge keeps partial ranges without `--partial`. `link apply` fails until the standby has heard, even with nothing to change |
| C1, C2, C5, C6 | Connect needs four more settings for a silent region, and a restart of failed tasks after any failover. About 1 in 1,000 transactional librdkafka producers with SASL stands still. Late aiokafka and kafka-python members need a restart |
| S1, S2 | After a deletion of records times out, the writer withholds them and later deletes them. A new leader or a follower can still serve them before a lossless failover deletes them |
| S5 | While degraded, version 1 transactions wait for the writer's disks, up to 5 s for each marker |
| T2 | Narrower breaches: a degraded link loses no version 1 marker with the power, and a dead instance's part is committed only after a further election or compaction |
| T1 | The stall that loses a librdkafka batch is given as 3 s or 300 ms, and transactions are no longer named as the remedy. An idle producer whose ID a migration brings is fenced, or its sends fail |
| K3 | A setting that the standby's Kafka lacks returns with the way back, unless that cluster is upgraded first |
| K8, K9, O3 | A restore returns the offsets of consumer groups that do not cross, but not of such share groups, and can revive a just-deleted group. `loss_ms` is unknown until the topic is copied |
| W1, R5, U3 | A replaced witness must be listed in `former.witnesses`, or a backup can get its leases. Release 0.5.0 does not know that key |
| R4 | Keeping the standby's history makes the whole failover lossy if it has followed a topic that allows unclean elections |
| H1 | Whole again: with the writer dead, a clone has the last commits |
| M3, M4 | A restored destination can lift the fence of a source without ACLs. A late fence is no longer lifted once any cut-over from that source has opened |
| A2, U6 | With the agent removed, the quarantine is open under `allow.everyone.if.no.acl.found`, and no longer to a grant on `*` |
| G1 | After the writer's unclean election a group can start over, which is now listed as stock Kafka's behaviour |

### Arguments

| Row | Verdict | Left to try |
|---|---|---|
| K30 | Holds against ignoring followers' reboots, since this broker led. Nothing was built, and the other proposal is not answered. Groups read again and lose nothing | Let the operator choose to withhold the later offsets |
| K102 | Holds as a choice, not as a proof. One cure works and is refused for its cost; the other would only narrow the race. Neither seed loses a record | Use the hidden kind of range; have the leader ask every follower before it truncates |
| K41 | Does not hold. The new objections are about order and size, and records are still stored twice | Remember the replayed sequences, refuse such a retry retriably while the replay is unfinished, and answer it as a repeat afterwards |
| K53 | The attempt was real, and shows that two promises conflict. But it cost only availability, and the rules say to keep such a fix | Keep the wait for a start that fences somebody, and record its cost |
| K144 | Holds as a failed attempt: it breaks idle producers in plain use, and stock Kafka loses the record too. That no fix exists is not shown | Ask the former leader whether it refused an earlier batch of that producer, and refuse for good only then |
| The throttle | Holds as a choice: nothing is lost or answered wrongly. Nothing more was built, and L8 stays broken by one burst | Allow a throttled copy one request at a time only until its first answers have been counted |

## The changes for slow cores

A fifth model that wrote none of them read 6d4fd60f to 49588b0a, and the sandbox's key stores. It ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `many_deletions_at_once`, `deleted_user_then_restart` | Limits gave way to waits | **Looser**, and taken back |
| `resets_and_power` | A kill and a new boot ID, with no random cut | The old fault took synced writes, against the case's premise. The first form assumed the sync, and was looser. It now demands it |
| `marker_of_a_degraded_link` | A transaction timeout of 600 s, not 60 | As strict. The new syncs had made it blind to the marker's own, which it now checks first |
| `silent_region` | It waits for `zero-loss`, not for a lag of 0, and its link never degrades | As strict on its subject. The setting is for a failure that was only argued, and the case no longer shows that a default link stays lossless up to the silence |
| `only_lossless_unasked`, `short_writer_gives_way` | One more wait for `zero-loss` | The same assertions. They now bear a brief degrading, which S5 allows |
| `mass_revocation` | The oversized request has 1,000 long ACLs, not 9,000 | As strict: the guard counts bytes, and its text is now checked |
| Four cases that wipe a broker | A preferred election follows | As strict. The race is shown on stock Kafka |
| Reading a group's offset | In a child process, which asks again | As strict: the same 30 s, and the first answer counts. A crash of the child is retried in silence |
| Secured sandboxes | Kafka's heartbeat interval, and stores with one round | No demand or limit changes. No case would now show [what dials cost](bugs/redials-swamp-a-starved-node.md) |
| `CatchingUpTest` | One assertion is reversed | Right: it required the bug |
| The others | Waits for the markers after a commit's answer, added steps, moved helpers | As strict or stricter |

| Promise | Now |
|---|---|
| S5, S10, W6 | On a degraded link each step of a transaction waits for the writer's disks, up to 5 s. Unlinked transactions can wait behind them |
| R1, N5 | `link replace-standby` needs `--vouch-peer-dead` for the old ID at new addresses |
| K9, N5 | `restore-topic` needs `--accept-partial` while a transaction holds its offsets, and for some whole commits after a lossy failover |
| A1, C3 | A standby's following listener hangs up on a failed login, and gives no reason |
| U2 | `link.id` is also read when the last link is deleted |
| S2, N3, W1, A7, K8, K9 | Breaches were found, and [are listed](state-of-0.5.1.md#left-worst-first) |

`MirroringIT` then got its short retention only after the pause. A sixth model read that, and found it as strict.
`share_group_has_the_name` now bears [one refusal, which is an open bug](bugs/deleted-share-group-is-refused.md). That reader found its other demands unchanged, but it is **looser**: a deletion that always took effect and was refused would pass.
A deletion's 60 s begin anew when an earlier one ends, which has no test. A sync that fails or takes over 5 s has no expected failure.

## What 0.5.0 had narrowed or loosened

| Row | What had changed | Today | Why |
|---|---|---|---|
| K127 | P7 excepted a new writer's loss of power | **Restored** | [The cuts are synced](durable-cuts.md), and the exception is gone |
| K128 | P2 excepted a witness from a snapshot | Restored in part | [A resumed witness usually notices](bugs/witness-resumed-from-a-snapshot.md). A clone is still excepted |
| K129 | P7 excepted a false `continue-alone`, and changes that do not wait | Restored in part | The changes wait. The false word is still excepted |
| K130 | The drill excuses one throw of `poll` | Neither | Unchanged. It is [shown on stock Kafka](bugs/poll-throws-at-an-election.md) |
| K131 | Two excuses after an unclean election | Neither | Unchanged. Both need an election that an operator chose |
| K132 | The drill vouches and accepts the loss if the witness restarts | Neither | Unchanged, and [K75 is open](bugs/witness-restarts-after-the-writer.md) |
| K133 | `SimReceipts` excuses topics that had not joined | As strict as the promise | P7 leaves those out. 0.3.1 promised more |
| K134 | A stuck copy stalls producers for 10 s, not 4 | Neither | Still 10 s, and a copy that crawls now has no limit |
| K135 | The tiered drill was eased, and the feature removed | Neither | Tiered topics are still refused |
| K136 | Two cases avoid K66 | Restored in part | Both are as they were. K66 is mended but for its last second, and has a case of its own |
| K137 | kafka-python's application polls | Neither | Unchanged. Its iterator has no test |
| K138 | Two broken rules became known issues | Restored in part | K89 is fixed. [K88 is inferred](bugs/out-of-range-after-two-elections.md), and no passing `chaos-small` is on record |
| K185 | The drill repeats a switchover that was taken back; `OneWriterIT` allows 150 s | As strict on loss, neither on progress | Unchanged. A needless take-back in a drill with faults passes |
| K186 | Excuses and shards of the runs at full size | Neither | Not run again |
| K187 | Flip times leave out the command's start | As strict as the targets | Unchanged. Add 0.6 s to compare with 0.3.1 |
| K188 | Caveats left the manual | Restored in part | K7 and K161 are mended, K9 in part, and K81's script passes. K166's refusal is wider. The bound of 5 s is still only the drill's |
| K189 | Three statements that the record contradicts | Restored in part | K1 is fixed. K42, K43, K82 and share groups' K18 are mended in part, and P5 and the pages on applications and clients still say more than holds. `FrameworksIT` still restarts failed Connect tasks |
| K190 | Most tests never met the default mode | Restored in part | The drill, the clients and the runbooks have synchronous twins. 157 of 312 cases and 45 of 78 classes still ask for an asynchronous link |
| K191 | Standing gaps | Neither | [The loose checks](bugs/fixes-without-a-check.md) and [the missing long series](bugs/growth-and-long-series.md) are as they were |

The same reader checked [the new arguments about known bugs](arguments-checked-0.5.1.md).
