# A second reading of 0.5.1's new arguments

Some of 0.5.0's known bugs were left, or called refuted, on a new argument. A model that wrote none of them read each argument, and the code where it rests on code.
Nothing was run, so each fix named here is only a proposal. K numbers are rows of the list of 0.5.0's known bugs.

## A safe fix is left to try

| Row | The argument | Verdict | To try |
|---|---|---|---|
| [K144](bugs/overtaking-batches.md) | A producer with no earlier batch looks like one whose state expired | True, but taking the batch is the unsafe side: a record is reported as delivered and is in no log | Refuse it for seconds, not two back-offs. Or refuse it for good, which an idle producer pays for with an error |
| [K45](bugs/backup-before-a-change-of-topics.md) | Without the witness, only closing all unlinked topics at each restart would do | Holds only for a volume's snapshot | Close them only on a broker whose files are copies, which it already notices, until it is confirmed |
| [K157](bugs/backups-older-than-the-link.md) | The old witness knows just what one knows that must grant | Holds for the witness | Name the present witness in the agent's file, as `link.id` names the link, and take no other's lease |
| [K54](bugs/restored-with-a-successors-offsets.md) | It needs Kafka 4.3 and a link that is not holding | That makes it rare, and groups still skip | Take the lowest candidate, or withhold the offset and name the group |
| [K2](bugs/aborted-records-only-on-the-old-writer.md) | After a lossy failover the new writer cannot know that a transaction is whole | Holds for a replay, not for keeping the records | Save the parts for export, marked as not known to be whole |
| [K30](bugs/results-lost-with-power.md) | A group with results there looks like one without, so all go back | They do look alike. But going back undoes commits that G3 says are kept | Withhold the later offsets, as `UnprovenOffsets` does, until the broker returns or an operator decides |
| [K102](bugs/wide-waivers.md) | Neither seed loses a record, and only a weaker check would pass them | The first seed leaves the records only on the old writer, which a failover must be able to do without | Have the follower ask its leader, by a call of Twinlog's, to take it out of the ISR first. For the second, save the two records in a range that `lost` does not count |
| [K65](bugs/restored-permissions.md) | A short list is a wrong answer, and none stops unlinked applications | Holds for lists | Refuse a request for a named linked topic's description or settings, as for a group |
| [K75](bugs/witness-restarts-after-the-writer.md) | A forgotten degraded lease looks the same | Holds for the witness's restart, while it stores nothing. Not for the standby's | Once its writer is silent, let the standby sync, give no more receipts and tell the witness a new stamp. Any disk with that stamp is whole |
| [K5](topics-enter-and-leave.md) | The records have not crossed | Holds for a failover | Let a switchover wait for the copy, as 0.3.1's did. That changes what 0.5.0's manual describes |
| [K192](bugs/members-lost-at-a-switchover.md) | Only a late settlement during a refill is left | Plausible, and not staged. Members that join again still break G2 | Stage it. Hold the handover while a shadow's leader has the note of a refill |

## Not shown

| Row | The argument | Why not | Next |
|---|---|---|---|
| [K88](bugs/out-of-range-after-two-elections.md) | Only the checker's 10 s can have failed | The staged answer came within a second, so it does not show the delay. 21 of 22 cases are untraced | Run seed 8001 again, and keep its records |
| [K178](protection-states.md) | The invariant holds for 3,000 seeds | It broke once in 30,000, so that says little. The history itself breaks no promise | Run 30,000, or write that history as a story |

## The argument holds

| Row | Why |
|---|---|
| [K22](bugs/kept-members-successor.md) | A lost commit and a group that never commits leave the same state. Reading again is what P3 allows |
| [K25](bugs/sarama-held-at-the-cut.md) | The commit has neither a member nor an epoch. Refusing it stops every Sarama pipeline for good. Sarama itself was never run |
| [K46](bugs/restored-writer-writes-at-once.md) | The image equals a restart, after which W2 and W3 promise writes. Only giving those up would close it |
| [K56](bugs/readers-across-a-relink.md) | A client that checks no position can be told nothing but "out of range" |
| [K74](last-replica.md) | Opening would issue offsets again. R3 and R4 promise the closing |
| [K87](pinning-the-witness.md) | `PIN_NEVER_LAPSES` gives two writers, and stopping costs only time |
| [K139](bugs/lost-below-the-cut.md) | `RangeReplayTest` now has the marker beyond the cut. That is a model of the log, not a run on processes |
| [K143](bugs/deletion-just-after-a-failover.md) | `LeasePassing` sets its flag only if the lease had time left by the controller's clock, and that code is in 0.5.0 |
| [K148](complete-only-on-proof.md) | The controller refuses ordered and allowed unclean elections without a lease, as `LeaselessIT` tests. So `lost` is complete for the failover, though it does not name the election's loss |
| [K164](disarming.md) | A new witness cannot know of a seal. W2 promises only an unrestarted one |
| [K165](bugs/seal-whose-answers-are-lost.md) | A standby that reaches nobody cannot tell a lost request from a lost answer, and must not write |
| [K168](bugs/lost-transaction-timeout.md) | Only the lost start had the timeout. It costs time, and restarting the producer ends it |

## After the attempts

Another model read the outcomes of those attempts, and the arguments that came with them. [The table](known-bugs-of-0.5.0.md) has what became of its proposals.

| Row | Verdict | Left to try |
|---|---|---|
| K42, K43 | Holds for an unclean election, and stock Kafka tears the commit too. It does not hold for a loss of power: that option is rejected for its cost, and was not built | While degraded, have every replica sync a version 1 marker before it counts. Call no failover lossless that aborts such a part |
| K53 | Holds, by reasoning, while unlinked applications must not wait. But that prefers time to a right answer | Let that start wait while the writer is isolated, and record the cost |
| K41 | The two attempts failed. That no fix exists is not shown | Have the writer remember the replayed sequences, which mends idempotent producers |
| K28 | The attempt failed: it made 3,000 right answers doubtful | Nothing safe is known |
| K157 | Holds for a witness that stores nothing. It does not hold for the row: two safe ways were not built | An optional setting that names the present witness, of which `check` only warns; the note in the temporary folder |
| K75 | Holds for the witness. The attempt for the standby failed, in the simulation with a stand-in | Nothing within W2 |
| K30 | Holds in part: withholding would break F6, but going back breaks G3. Nothing was attempted | Count no reboot of a follower that led nothing; let the operator choose to withhold |
| K18 | Holds, and is not new. The attempt gave new groups a wrong end | Nothing safe is known |
| K5 | Holds for a failover. For a switchover it is a choice | Wait for a copy that will end within the 45 s that a switchover may already take |
| K102 | Does not hold. One cure passed and was dropped by reading, and the other was not tried | A kind of range that `lost` ignores, used once every node is upgraded; leaving the ISR first |
| K59 | That attempt failed. A fix still exists | Copy the segment where there are no direct writes |
| W3 | Holds: going on can lose acknowledged records, and the control shows it | Copy the tail back from the standby, which is large |
| K144 | Does not hold as a proof. The wait is 3 s in a leader's first 30 s, and a longer stall still loses a record that is reported as delivered | Refuse for good, which costs an idle producer a send; this gives up part of T1 |
| K45, K46, K65 | Hold for a volume's snapshot, which equals a restart, and for Metadata, where an attempt failed | Nothing safe is known |
| K193, and a renewed producer ID | Do not hold. Each names a cure that was not built | Wait for every link's settlement; ask the lineage which entry is later |
| A deletion that timed out | Holds for the standby, which cannot tell | Have the writer serve no records below a start whose fate it does not know |
| A rehearsal without the writer | Not attempted | Judge the clone's transactions as a promotion does |
| A setting that a switchover drops | Does not hold: it is a choice | Refuse without the operator's word, or keep the setting for the way back |
| A share group that keeps a consumer group's name | Holds for a failover | Refuse the switchover |
| Late namesakes without epochs | That attempt failed | List a dismissed member for longer, which costs its successors time |
| Stuck librdkafka producers, the overdrawn throttle, three misleading answers about groups | No fix was attempted for what is left | The hang-up and the separate connection that the first two entries name; a note for a group's deletion |
