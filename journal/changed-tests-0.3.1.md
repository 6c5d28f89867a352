# Checking the tests that changed since 0.3.0

A model that wrote none of the changes read each one to a test or check of release 0.3.0, up to f49dbc67, and the later edits of the cases that were
reported as replaced. It ran nothing, so every verdict comes from reading.

## Still weaker

| | Test | What now passes | Smallest repair |
|---|---|---|---|
| 6 | `RunbooksIT` gives its replay `--producers-done` | A failback runbook that does not work as typed (O23). `fates.py` now sees the wait itself end | Shorten the wait by its setting, and leave the command alone |
| 10 | `silent_region.py` asks for 18 of 20 producers, not all | Two producers with the manual's settings never write again (C9) | Ask for all, or record the rare one as a known failure |
| 11 | The drill's members let "No current assignment" pass at a seek | That error in any member, also a classic one. Its cause was inferred, with no control | Excuse it only on the consumer protocol, and only if the partition is gone |

## Found weaker, and since restored

| | Test | What passed | Now |
|---|---|---|---|
| 1 | `LogSimulationTest` lost seeds 9737 and 24568 | A hole in the standby's compacted copy hid a restore (O22) | `SharedPrefixesTest` has the case |
| 2 | Log simulation, `misledByKafka` | Any broken invariant in such a schedule | It excuses only the three on differing replicas |
| 3 | Log simulation, `unproven` | A sound copy was emptied if one batch had been quarantined (L8) | All must be, and the waiver ends with the rejoin |
| 4 | Log simulation, `keysAtRisk` | The standby kept a value that the writer had deleted (L7) | Only replicas out of sync are excused, until one is elected |
| 5 | Log simulation, `writerWasRestored` | A stamp that stopped rising (O22) | An old backup counts whatever the stamps say |
| 7 | `OutageIT` (K68). The old test was wrong | A dry run offered the half-copied log before the sweep (L8) | It may offer only the earlier copy |
| 8 | `replay_under_quota.py` | A wrong count, and a smaller load that was not shown to fail | It checks the counts. Its author saw it fail on the earlier code |
| 9 | Protocol simulation: the lag stands still for 3 s | A second look that ignored `--max-loss` (W19) | A story in `UnattendedTest` |

## Changed because the behaviour rightly changed

| Test | Why |
|---|---|
| `VerdictTest`, `ConsumersIT` | An old epoch past the cut is always lowered, as G10 says. `GroupsIT` checks that none is handed out |
| `ScenarioTest` | A take-back from a writer that never had a lease cuts nothing (W11). Its helpers moved unchanged |
| `TransactionalIdTest` | Two tests went with their method. `SuccessionTest` and two cases check the new rules |
| `ProducersIT` | Only the writer refuses for good. The ACL must still hide the topic, and `stale_refusals.py` requires the final refusal. A silent standby is now found by all its addresses |
| `WritersDiskIT`, `restored_writer_lacks.py` | A witness now stops such a backup, so it is cut off first. The switchover's refusal names the restore, and its exit status is checked |
| `OperationsIT` (1) | Linking over a standby's own records needs a flag. `stale_source.py` requires the refusal |
| `QuarantineIT`, `SecurityIT`, `ReconciliationIT` | A replay now waits for producers. Their assertions stand |
| `UndoneCommitsTest` | A log that would end in a hole is now spoilt, and a new test says so |
| `short_offsets_shadow.py` | Lost offsets cannot be brought back, so it requires a stop, and then one result for each input |
| Log simulation: a loss of power spares synced and hours-old bytes | Milder, but the old model was wrong. A copy that has lost its mark may stay closed (L10) |

## As strict, or stricter

| Test | Note |
|---|---|
| `OperationsIT` (7, 8) | The partition with one replica keeps the commit from crossing. Case 8 also ends a dead producer's transaction, for which its last read now waits |
| `AwkwardTopicsIT`, `DeletedTopicsIT` | Races left the set-up. The load and assertions stand |
| `RunningClientsIT`, the aiokafka application | Repeated reads are now bounded for every library, and each acknowledgement has its true time. Every group commits before the first switchover |
| `RangeReplayTest` | Rewritten. Each of the three old tests has a successor, and 1,000 random histories are new |
| Point simulation, `SelectionTest` | It compares the input's record, not the copy's length. Only the new weather can reach the new excuse |
| Protocol simulation and its `SimBroker` | Two more invariants, three more weakenings, twice the weight for switchovers, and no threshold lowered |
| Log simulation and its `SimBroker` | The waiver for a torn election is narrower, and there are more invariants. The suite takes out 13 fixes, not 2. Its seeds give other schedules than before |
| The drill's checker | Its excuses for a loss of power, a fenced coordinator, a reset and a fault at a switchover are narrower. The new allowances are only for new clients |
| `AcknowledgedWrites`, `LargeCutIT`, `SessionsIT`, `GroupsIT`, `DrillIT`, `ComparisonTest`, `members_without_offsets.py`, `own_positions.py`, `groups_across_links.py` and the rest | Added checks, or changes that ease nothing |

## Expected failures

`restored_topic_torn.py` is one again, since its fix was undone. `LogSimulationTest` pins seeds 2013696 and 2009449, which break `one-history` and
`suffix-kept-until-rejoin`. Their checks are unchanged: these are open faults, which a green run does not clear.

## After that reading

Items 10 and 11 were then changed as it proposed. `RunbooksIT` still gives its replay `--producers-done`.
A second reader confirmed that 10 and 11 are narrower.

`accepted_restore.py` failed once: a deletion within two seconds of the restored writer's start was refused retriably, for a cause that is not logged. The first repair repeated every case's deletions
for 30 s, which that reader found too wide. Now only that one deletion is repeated, for 10 s at most.
