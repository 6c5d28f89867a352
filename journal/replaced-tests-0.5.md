# Tests that 0.5.0 replaced, and whether each is as strict

A model that wrote none of these changes read the old and the new test, and the code where that was needed. It ran them only where it says so.
"Unasked" ones came from reading the diff of all tests against fead3195. Changes of imports and of constructors' arguments are left out.

| Test | Change | Verdict |
|---|---|---|
| `TopicChangesTest` (745a6220) | A refusal is made retriable by the link's state, not by its words | As strict. All five kinds of answer and both outcomes remain, and another link's refusal is now the case of a writer's own policy. Three races are new. A flip there and back during one request is not tested |
| `PaceTest`, `ActivityTest` (689b0dbf, unasked) | The standby's pacing and its connection for quiet partitions are gone | Fair. The rules that remain, on a backlog and on heavy traffic, are still tested. `WindowTest` and `LanesTest` take over the slow writer |
| `AwkwardTopicsIT` (689b0dbf, unasked) | Quiet partitions must now get no connection; a huge batch must hold up no partition | As strict, and the second is stricter |
| `permissions/wide_grants_and_own_topics.py` (ea431f5c) | `check` must now fail while only the writer closes some transactional IDs | Stricter on `check`. But the lack of a placeholder was asserted only after the standby had got an ACL of its own; it is now asserted before too |
| `replay/backup_behind_a_cut_line.py` (e215bc5d, unasked) | The writer no longer outlives its backup by ten seconds | Stricter |
| `CasesIT` (52397e1a, unasked) | `run-tests` runs the cases | The same cases and the same meaning of their exit codes |
| `links/restored_topic_torn.py` | The line is cut before the deletion, which would otherwise wait | As strict: every old demand on the standby's copy stays, and the writer's own copy and offset are new |
| `replay/topics_around_a_rejoin.py` | The old writer now also keeps `credits` | As strict: the list is still compared exactly |
| `logs/resets_and_power.py` (be820c8d) | A first offset that was set by hand may be withheld by name | As strict for the new rule: it may never be absent or wrong. In that branch the case sets the offset itself, so only `back` still shows that one survives |
| `logs/results_lost_with_their_start.py` (be820c8d) | No longer a known issue | Stricter: the offset must be withheld and named, and a group that is not at risk must not be |
| `links/restored_with_the_last_stamp.py`, `logs/writers_old_disk.py`, `logs/writer_loses_tails.py` (ef62cb65, unasked) | The standby keeps its copy until `link accept-restore` | Stricter. What was demanded of following is now demanded after the operator's word, and the copy must be whole before it |
| `WritersDiskIT`, `logs/restored_writer_lacks.py`, `producers/lost_batches.py`, `replay/retry_lost_again.py` (ef62cb65, unasked) | The set-up now needs the operator's word | As strict: no assertion changed |
| `logs/unheard_election.py` (ef62cb65, unasked) | The broker now loses power, and must stay closed | Stricter for a loss of power. But it no longer stages a writer that goes on from a shorter log behind a cut line, which an ordered election or `link accept-restore` still allows. That remains a limit in docs/guarantees.md, and the drill's `failover-unclean` stages it |
| The protocol's simulation (7b15a0ae, unasked) | A lossless automatic failover is exempt from `--max-loss` | As strict: `LOSSLESS_TAKES_NOTHING_BACK` covers what is exempted |
| `replay/backup_that_the_witness_forgot.py` | Moved into the suite; the backup is a cold one | Stricter: the disks now show nothing, and the demand is the same |
| `replay/fates.py`, `replay/old_writers_logs.py`, `QuarantineIT` (63d6faad) | Their timestamps avoid whole seconds, which now make an equal record doubtful | As strict: no assertion changed |
| `LastResortTest`'s second witness (0aa2712b) | Replaced by `PinnedWitnessTest` | Stricter: it expected two writers, and now no promise may break, also where both clusters have met both witnesses |
| `ScenarioTest`'s witness that restarts as the writer dies (0aa2712b) | The failover now needs the operator's word, and has 9 s for 5 | As strict for the new rule, whose stated price this is. The word must be asked for, and must work |
| `WitnessLedgerTest` (0aa2712b) | A grant is compared by its fields | As strict: the two fields that it had are both compared |
| `Promises.opened` in the simulation (2e2dfb3b) | A lossless failover counts as a failover | As strict: the totals' thresholds are the same |
| `links/results_in_an_added_topic.py` | No longer a known issue | Stricter: both topics must be closed and named |
| `links/added_topics_are_not_torn.py` | An added topic without transactions now stays closed too | As strict for the new rule. That a closed copy keeps its records is shown for one topic |
| `producers/shared_producer_id.py` | `link create` needs `--vouch-producers-restarted` | As strict on false duplicates, and new on the refusal. It no longer expects the failure of a producer for which the word was false, so the manual must keep that limit |
| The log simulation (ef62cb65, unasked) | Its earlier seeds now have unclean elections enabled; new seeds have them off | Stricter: the earlier seeds, weights and promises are the same, and three promises are new |
| `by-hand/upgrade.py` (unasked) | Expects the new reason why `lost` has no proof | As strict: still exactly one reason before the upgrade, and none after |
| `AwkwardTopicsIT`, the failover in a first copy | The added topic stays closed until it is opened | As strict: the old assertion follows the opening |
| The weakening `WITNESS_FORGETS_DEGRADING` (unasked) | It now also keeps the witness's pin | Fair, since the pin alone now stops that story. So it shows that the two rules are needed together, and not that the witness's memory is needed by itself |

A second model, which wrote none of them, read these afterwards.

| Test | Change | Verdict |
|---|---|---|
| The drill's `no-fatal-error` | Excuses [one throw of a poll](bugs/poll-throws-at-an-election.md) | Strict about all that is Twinlog's, unless Twinlog made that race likelier. It repeated the run on stock Kafka, with 53 throws |
| `by-hand/upgrade.py` | Expects no proof from a rejoin by the previous release | As strict, but it no longer takes 0.3.0 |
| `wide_acls.py`, `OutageIT`, `LinkLifeIT` | Give `--vouch-producers-restarted` | As strict |
| `RequestsTest` | A second gate is refused, where a second hold was | Fair, since holds are chained |
| `CasesIT` | Replaced by the runner | The same cases, and an expected failure that passes still fails |

A third model, which wrote none of these, read the later ones.

| Test | Change | Verdict |
|---|---|---|
| `ReadinessIT`, `SecurityIT` | `check` now lists `asynchronous` where it listed nothing | As strict: the list is still exact, and `check` must still pass |
| `ProtocolTest` (d479cfec) | Holds the shapes of protocol 4, not of protocol 1 | Stricter, since it covers the calls of the only release that may be a peer |
| `UnattendedTest` (d479cfec) | A failover waits for a newer witness; a take-back beside 0.3.1 needs no operator | As strict for the new rules. The sweep of a take-back at an older witness is gone, and no test shows that a take-back waits there too |
| `AccessPlanTest`, `TransitionsTest` (d479cfec) | The plans and the drain are deleted | Fair. `MergeTest` has the rules that remain, and a stored `DRAINING` is still tested |
| `SynchronousTest`'s old writer that has not rejoined (4b4406ef) | Its failover is now lossless | Stricter. The old refusal is still demanded after `--abort-open-transactions`, and after a successor that degraded |
| `permissions/restored_standby_grants.py` | No longer a known issue; 10 s of silence count as a refusal | As strict on a machine that answers within 10 s, and new on serving again |
| `SynchronousTest`'s first copy (845181fb) | A switchover leaves the topic behind, where it was refused | As strict: the topic is named exactly, the failover is still lossless, and the refusal is still demanded where the standby had the topic |
| `links/changes_wait_for_the_standby.py` (db111039) | The broker's files show that a change is made, since no read may | Stricter: grants, quotas and reads are new |
| `DeletedTopicsIT` (7af11fd4) | The restore needs `--accept-partial` | Stricter: the refusal must name the open transaction, and the rest is unchanged |
| `flips/level_is_not_enough.py` (aaf7339d) | Its precondition looks in the files of a standby that may not serve | As strict: the demands on the verdict are unchanged |
| `permissions/restored_standby_grants.py` (f2296306) | Waits 4 s after its backup | Fair: no demand changed. A backup from the last two stamps is a stated limit, and has no expected failure |

That model changed two of the drill's rules, and another read them.

| Rule | Change | Verdict |
|---|---|---|
| `lossless-producer-kept` | Excuses a version 1 producer's `OutOfOrderSequenceException` where an unclean election took its last record | No wider than that. It does not count repeats, so `clients-resume` must catch a producer that is stuck |
| `suffix-quarantined` | The new writer need not save records of a history that it may never have received | A little wide at first. Since e1536579 the old writer's export must have the record |
