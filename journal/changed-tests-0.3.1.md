# Checking the tests that changed since 0.3.0

A model that wrote none of the changes read each one to a test or check of release 0.3.0, up to 469c8056, and the later edits of the cases that were
reported as replaced. It ran nothing, so every verdict comes from reading.

## Weaker

| | Test | What now passes | Smallest repair |
|---|---|---|---|
| 1 | `LogSimulationTest` lost seeds 9737 and 24568, and never runs `A_HOLE_HIDES_A_RESTORE` | A restored writer elects, and a standby that has compacted away the last shared batch drops its copy unsaved (O22) | A scene with that weakening |
| 2 | Log simulation, `misledByKafka` | Any broken invariant in such a schedule, such as a destroyed suffix | Excuse only differing replicas, or require that no seed of the suite uses it |
| 3 | Log simulation, `unproven` | After any earlier restore, a sound copy is emptied and none kept, if one of its batches was ever quarantined (L8) | Require all of them in quarantine, and end the waiver with the restore |
| 4 | Log simulation, `keysAtRisk` | A writer with a replica out of sync removes a value and its tombstone, and the standby keeps the value (L7) | Excuse only the replicas that were out of sync, until one is elected |
| 5 | Log simulation, `writerWasRestored`, now read from the product's stamps | A stamp that stops rising in some states, so that the standby truncates for a restored writer (O22) | True whenever the standby has had its two turns |
| 6 | `RunbooksIT` and the others with `--producers-done` | A default replay that never ends its wait, or does not read the log again. The failback runbook is not run as typed (O23, Q10) | One case in which a replay without the flag finishes |
| 7 | `OutageIT` (K68). The old test was wrong | Before the sweep, a dry run offers the half-copied log (L8) | Each dry run of the wait shows it pending, or cut at the earlier copy's end |
| 8 | `replay_under_quota.py` | A wrong count in the report. Its load also shrank in the fix's commit, with no record of failing without the fix | Check the count, and run it once on the earlier code |
| 9 | Protocol simulation: the lag stands still for 3 s | An automatic failover whose second look ignores `--max-loss` (W19) | Draw at each look, or a story in which the lag grows during the hold |

## Changed because the behaviour rightly changed

| Test | Why |
|---|---|
| `VerdictTest`, `ConsumersIT` | An old epoch past the cut is always lowered, as G10 says. `GroupsIT` checks that none is handed out |
| `ScenarioTest` | A take-back from a writer that never had a lease cuts nothing (W11). Its helpers moved unchanged |
| `TransactionalIdTest` | Two tests went with their method. `SuccessionTest` and two cases check the new rules |
| `ProducersIT` | Only the writer refuses for good. The ACL must still hide the topic, and `stale_refusals.py` requires the final refusal. A silent standby is now found by all its addresses |
| `WritersDiskIT`, `restored_writer_lacks.py` | A witness now stops such a backup, so it is cut off first. The switchover's refusal names the restore, and its exit status is checked |
| `OperationsIT` (1) | Linking over a standby's own records needs a flag. `stale_source.py` requires the refusal |
| `QuarantineIT`, `SecurityIT`, `ReconciliationIT` | A replay now waits for producers. Their assertions stand, but see 6 |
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
| Protocol simulation and its `SimBroker`, but for 9 | Two more invariants, three more weakenings, twice the weight for switchovers, and no threshold lowered |
| Log simulation and its `SimBroker`, but for 1 to 5 | The waiver for a torn election is narrower, and there are more invariants. The suite takes out 13 fixes, not 2. Its seeds give other schedules than before |
| The drill's checker | Its excuses for a loss of power, a fenced coordinator, a reset and a fault at a switchover are narrower. The new allowances are only for new clients |
| `LargeCutIT`, `SessionsIT`, `GroupsIT`, `DrillIT`, `ComparisonTest`, `members_without_offsets.py`, `own_positions.py`, `groups_across_links.py` and the rest | Added checks, or new signatures only |
