# Tests that were changed for 0.6.0

Each was changed by the author of the change that it tests. [A second reader's verdicts](#a-second-readers-verdicts) follow the authors' notes.

## Only a lost standby degrades the link

| Test | Was | Is |
|---|---|---|
| `logs/standby_broker_dies.py` | On a link that never degrades, so that the old rule was out of the way | On a default link under steady writes, which must not degrade once. Where nobody may be fenced, writes must wait for a replica that is needed, and go on without a leader or a follower that is not. It demands the log's line of the fencing, which writes that go on no longer prove |
| `by-hand/routine_keeps_zero_loss.py` | A death may degrade the link once | It may not |
| `SlowOrLostTest` | Two names said that a lost broker "costs" a second | They say that it is noticed then. No assertion changed. `LostStandbyTest` has the decision |
| `ReceiptPaceTest` | Its sender stopped while too many calls were unanswered | It asks for the gap, as the product does. No limit changed |
| `SimBroker`, `SimReceipts` | Any late log called `Driver#late` | A stuck one does. A silent standby goes through `Driver#stalled` and the round of `Hearing` |

No other test paused or killed one of several brokers to make a link degrade. Those that do it to a standby of one broker lose the whole standby.

## Level by ends

| Test | Was | Is |
|---|---|---|
| `links/records_deleted_while_degraded.py` | The standby must not be level while a copy has deleted records. The line healed before the failover | It must be level, and the writer dies before the line heals. So the failover must delete records that the copy still shows, which the old form never asked |
| `Sandbox#awaitPromotable` and `awaitProtected`, the drill's `Operator`, the cases' `settle`, and waits in four classes | They waited for `promotable` | They also wait for the phase `following`, which that used to imply |
| `flips/failover_after_a_switchover.py` | | It also demands `promotable` during the rejoin, and no `unarmed` on the new writer |

## A second reader's verdicts

These are model-labelled. A model that wrote none of the changes read every changed or deleted test, case, simulation and check of the drill from 118dde69 to da5f9b2b. It ran nothing.

### Weaker, as of da5f9b2b

| Test | What it no longer guards | What restores it |
|---|---|---|
| `producers/adding_lost_with_the_power.py` | That an adding is synced. The new last step, a producer's start, syncs the one transaction log with every adding in it | Check the synced offset before that start |
| `links/timed_out_deletion.py` | That the leader at which a deletion timed out applies it. The line now heals only after a restart, and the old path is left to `by-hand/stored_deletion_times_out.py` | A second deletion, with no restart |
| `by-hand/failed_deletion_at_a_failover.py`, deleted | A kill at once, and the failover itself. The case above awaits the stored note and stops in order, so [what is left of that bug](bugs/records-deleted-ahead-of-the-standby.md) has no test | Bring it back as an expected failure that is a race |
| `logs/standby_broker_dies.py` | That both the frozen and the killed broker are fenced. One line of the log serves for both, and writes also go on if a broker only leaves its ISRs. In all else it is stricter | Demand that line for each broker |
| `clients/stored_write_is_refused.py` | A stored batch that comes again under a new epoch. Its other two dropped checks demanded the final refusals that [doubled a retry](bugs/retry-doubled-after-failback.md), and the real producer's failback is stricter | Send that batch again |

### As strict, with something to know

| Test | Verdict |
|---|---|
| `ProducersIT` | The reversed answer is the new rule, and is as exact. Real producers, plain and transactional, must still be refused for good. No test reaches the judging of an idempotent batch by its log, which serves after a flip that an older controller stored |
| `by-hand/restore_without_own_groups.py` | The half that was fixed is in the suite now (`groups/restored_topic_of_own_groups.py`), with a restart. That demands an omission in the answer, but not its words |
| `links/records_deleted_while_degraded.py` | It follows the new rule, and asks more of the failover. It no longer has a copy that hears of the deletion from a live writer |
| `by-hand/restored_offsets_after_a_loss.py` | Stricter. The link is deleted only after two more flips, and no longer at once on the operator's word |
| `producers/power_loss_after_a_lossless_failover.py` | The failover now waits for the early sync, which would come within the lease anyway. What is lost still goes by Kafka's recovery points |
| `PushbackTest` | Three stories now say that the link is degraded, and another broker's backlog shrinks. A backlog that stays has its own story, under the rule that slowing must help |
| `SimWitness` | Three more weakenings keep the witness's pin. No run keeps it without a weakening, so nothing shows that those rules suffice alone, as the runs of protocol 4 did. No supported peer lacks the pin |
| `weakening-seeds.properties` | One seed changed. It only says where a weakened form is known to fail |
| `FencedWriter`, `SequenceGapsTest`, `SharedProducersTest` | The same assertions, but they call a write's steps themselves. Only system tests would notice a step that `WritePath` lacks, or a wrong order |
| `TransitionsTest` | A stored `DRAINING` reads as `FENCED`, without the higher term that the old test demanded. Only a pair that was stopped amid a switchover with a release before 0.3.0 has one |
| The prepared release | In a large run only `DemoIT`, `InstallIT` and nodes with other jars or JVM options load the agent as users do |
| `kestrel.profile` | Retention went from 45 to 90 s, which makes a rejoin easier. It is not in the suite; figures from before and after are not of the same load |
| `chaos-short.profile` | Its list of faults is the one that it drew before, in the same order. It and `fifty-flips` no longer gain `wipe-controller` or `jump-clock` from other settings |

### As strict or stricter

| Tests | Why |
|---|---|
| `routine_keeps_zero_loss`, `SlowOrLostTest`, `ReceiptPaceTest`, `SimBroker`, `SimReceipts` | As their authors say above. `NamedCausesTest` keeps the old rule for a pair with an old node |
| `DeletionsTest`, one test each of `UnfitTest` and `SynchronousTest`, half of `DoubtedLogsTest`, the weather `OLD_WRITER`, and the branches of `upgrade.py` | Each tested only code that went with the peers before 0.5.1 |
| `OlderNodesTest`, `ConnectionsTest`, `PinnedWitnessTest`, `upgrade_stopped.py` | The same checks at the new boundary |
| `ProtocolTest` | Its list names all 255 records that a search of 118dde69 finds to be calls |
| `backup_of_a_deleted_link`, `replaced_standby_returns`, `unconfirmed_revocation_returns`, `kept_offsets_across_a_switchover`, `share_group_has_the_name`, `revocation_of_a_mighty_user`, `AlikeHistoriesTest` | Expected failures that must pass now. `revocation_of_a_mighty_user` demands that `check` fails; the old password still works on the standby |
| The drill's checks | One stalled connection excuses nothing. The rest only adds figures |
| The others | Added steps, new arguments, and waits for `following` |

The one change in docs/guarantees.md describes kept transactions, and excuses no bug. P7 still says that open transactions are aborted, without that exception.

### The refactorings

The same model read 63e30e41, 09bee85f, 39d65667 and 0c3fe56d, and found nothing that loses data or answers wrongly.

- **The old peers.** Each dropped test of the version either lies behind a link, or only made a node wait that had yet to hear the others. No reader of stored data went.
  A synchronous link that comes from 0.5.0 by a full stop has no stored outline, so its brokers at first take all its settings for uncrossed. That errs on the safe side.
- **`Ending`.** Each of the six endings is stored with the flags that 118dde69 gave it, and is read back as itself. A stored `RESUMPTION` differs from a `SWITCHOVER` only by `takenBack`.
  That holds because a cluster that has handed over is never `whole`. A prepared switchover that changes this would have a resumption read as a switchover, whose late cuts are not synced.
- **`Write`.** The steps have their old order on arrival, at the gate and as the answer leaves.

## Afterwards

The five weaker tests got the checks that the second reader named, and `by-hand/failed_deletion_at_a_failover.py` is back as an expected failure of a race. That script was not run again.

`by-hand/upgrade.py` leaves a switchover's `lossless` out of what it compares across the upgrade. A model that did not write that change read it: the field is the only one left out, only for switchovers, and its change is intended. It is as strict otherwise.

`FetchPathIT`'s test of lag paused a follower of the standby, and relied on its staying in the ISR. It now leaves within a second, so nothing lagged. The topic now has `min.insync.replicas=3`, which keeps it there. The assertion and its limits are unchanged. A model that did not write the change read it, and found it as strict.
