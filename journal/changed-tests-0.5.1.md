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
