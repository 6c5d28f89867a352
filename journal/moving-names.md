# Moving names between links

## The problem

Nobody moves 3,000 groups in one change window. To flip one application alone, an operator had to stop it, drop its names from the link, and make a second link on a new listener.
Between those steps the topics were unprotected and writable on both clusters, and the links could never merge again. [A shared listener](one-listener-for-several-links.md) removed the need for a restart. This removes the gap.

**It is switched off,** for [the reasons that an attack left](breaking-moves.md). [A page for the manual](moving-an-application.md) has the commands, and [the contributors' page](../docs/contributing/flips.md#moving-names) the steps.

## Decisions

Only the chosen forms were built. The simulation ran the rejected ones that say so.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Between which links? | Those of one writer and generation. No leader epoch changes, and nothing is copied | Skipping generations, so that any two could merge: about 80 lines compute the neighbouring generation |
| Who decides? | The standby, in one batch over both links. Only it can begin a failover, so its compare-and-set orders the two | The writer: a failover that raced with it would have the names in the other link |
| What if the standby falls silent? | A stored stage `ASKED`. Before it the writer gives up alone, so the names hang only if the standby is lost within about three round trips | One closed stage: they would hang for the whole catching up. Opening after a timeout (simulated): the clusters disagree. Telling the witness instead: a lossy failover's seal has no condition, so it could pass between the look and the seal |
| A writer's backup from before the move | Both terms rise, and both grantors know before the standby accepts | No new term (simulated): the backup gets leases for the first link, while the other cluster writes the second |
| A standby's backup | The witness keeps a count of moves, and a failover from behind it needs an operator's word | Nothing (simulated): two writers. The witness's `aloneAt`: it can be told only after the standby has the next term, which leaves a gap |
| How does a backup catch up? | All links take the other cluster's names in one batch | One link at a time (simulated), as after `link alter`: in between a name is in no link, and takes writes |
| Who resumes a move whose driver died? | Nobody. Any driver gives it up, or asks the standby what it decided | A job for each stage, as flips have: it would have to take the ends again, and a repeated command costs a second |
| The target's recovery point | Both points pass the coordinators' logs, and the target gets the ends as marks. In order, neither is needed | Marks alone: the target's finder would meet old commits in its shadow, and count later markers as theirs |
| IDs' marks of their link | They stay. An ID at rest is judged by its pattern | Writing every moved entry again, for an answer that the patterns give |
| The source's cuts | They stay. Rules that ask "did a flip bring this?" also count a link that has had a move (`LinkView#followsFlip`) | Giving them to the target: its mark is later than the groups' commits, which would then pass for older than the cut, and be lowered |
| Patterns | Rewritten as text, and tried on the known names and on samples | Ordered rules in `NameFilter`, which could express every move: `describe`, `apply` and the narrowing of ACLs would all have to learn them |
| Which transactions span the line? | Each coordinator remembers what its IDs have committed since it started | The partitions' producer states: they outlast restarts, but know no groups |

## The simulation

`MovesSimulationTest` runs the real drivers, leases and witness with two links and three topics. Its operator splits, moves, merges and flips at random, and a fault follows a sixth of the stored steps. Half of the seeds restore clusters.
It is a world of its own, since `World` and its checks take one link for granted throughout. It has neither stamps nor a model of receipts, and after a restore it requires only one writer and equal names, and not that somebody writes.

600 seeds passed, with 1,146 topics moved, 1,409 flips and 308 restores. Each of its eight weakened forms breaks the promise that it should.

It found one bug, at seed 439 of its first form. **A standby that was restored from before a merge obeyed the writer's order to delete the emptied link,** in which it still had every name. Those took writes on both clusters.
It now waits until it has taken the move. Reading then showed that the seal of a deleted link made the witness forget its count.

## On processes

Each ran once or twice, on a crowded machine. The names were closed for 0.5 to 1.9 s, with round trips of 40 to 100 ms.

| Script | Result |
|---|---|
| `cases/links/split_and_merge.py`, one broker a side | A split, a switchover, a lost region, a merge and a failover under Java, Streams and librdkafka. Nothing was lost, doubled or skipped |
| `by-hand/faults_in_a_move.py`, three brokers a side | The same through these of its 45 pairs of a step and a fault: nine, one at each step at least |
| `by-hand/moves_between_modes.py` | Lossy failovers just after a move into an asynchronous link, and just after the decision on one into a link in order. Each transaction was whole with its offsets, and none from before the move was lost |
| `by-hand/backups_before_a_move.py` | The standby's backup was refused a failover, the writer's took no write, and both caught up |
| `by-hand/applications_one_by_one.py` | Three splits and three merges beside links of the other direction. No pipeline saw an error |
| `by-hand/moves_with_rights_and_queues.py` | Written, but not run yet |

## Left, worst first

[The attack](breaking-moves.md) has since closed most of the second and third, and has the present list.

1. If the standby is lost while it decides, the names stay closed until it returns or an operator vouches. Elsewhere the loss of the standby alone stops no write.
2. A standby that is restored from before a move, and failed over on an operator's word, writes names that the returning writer has in a link which was not failed over. That ends when the clusters hear each other.
3. A moved topic is not in its new link's cuts. So in that generation, a writer's replica that returns with a disk from before the last flip is not checked against the cut, and settings that the topic inherited from the other cluster's defaults cross back as if someone had set them.
4. The dry run does not know a transaction that last ran before its coordinator's start.
5. A backup that missed both a move and a later `link alter` that dropped topics does not cut those copies.
6. An application that went there and back alone merges only once its parent has too.
