# A topic enters and leaves a link only at a recovery point

## The problem

Three bugs had one cause: a topic changed its membership at a moment that no recovery point described.

| Bug | What was seen |
|---|---|
| [restored-topic-is-torn](bugs/restored-topic-is-torn.md) | A kept copy had 30 debits without their credits |
| [topic-deleted-behind-the-cut](bugs/topic-deleted-behind-the-cut.md) | A replay wrote half of a transaction |
| [added-topics-are-torn](bugs/added-topics-are-torn.md) | A group was past inputs whose results had not arrived |

Adding a topic also disarmed the standby, and its first copy left the whole link without a bound on its loss. A synchronous link would have been degraded for those hours.

## Leaving

In 0.5.0 the broker that gets a deletion holds it (`Deletions`), since the controller cannot wait. [Later the driver does](the-standby-deletes-first.md). `core.sync.Leaving` then does three things.

1. Coordinators let no new transaction take the topic, and those that have it end. Closing the topic at once would strand every transaction that had written only some of its partitions.
2. Every broker closes it, and reads its ends. If a transaction slipped in, it goes back to 1.
3. The standby is asked until its recovery point covers those ends. Arrival is not enough: a commit may wait for another topic.

Where that fails, the writer sets its own copy aside, and notes the topic for `lost` (`EarlyDeletions`).

| Option, by reasoning | Verdict |
|---|---|
| Store the fence in the metadata log | A broker that dies would leave a topic closed until someone tidied up. The holds are in memory, and run out after 10 s. If one does, the old refusal of `restore-topic` is the net |
| Always set the writer's copy aside | No wait, but no deletion frees a disk, and markers in flight still tear the copy |
| Refuse while the standby is away | Breaks every program that deletes topics during an outage |

`LeavingSimulationTest` runs 300 seeds. Without the fence, without the wait for open transactions, or with arrival for coverage, some seed loses a commit. Without step 1 some never come to rest.
On real processes, `deleted_at_a_point.py` restored 66 of 66 commits whole; on 0.3.1 the restore is refused.

One wrong guess: the writer's copy could not be restored at first, since its groups' offsets were read by a call that served only Twinlog's own topics.

## Entering

An addition is stored as `LinkSpec.earlier`, the selections before it. A topic that the link covers and they do not is *joining*: mirrored and fenced like any other, and outside the promise.

| Part | For a joining topic |
|---|---|
| The writer's watermark and receipts | Do not wait |
| Recovery points and beats (`ImageLayout`) | Leave it out, so the loss of the rest has a bound |
| Transactions | May not span it and the rest |
| A failover | Keeps it closed. So the standby need not be disarmed while brokers learn of it |
| A switchover, or the rejoin after a failover | [Leaves it behind](#leaving-a-first-copy-behind) |

`core.flip.Joining` announces the topics, waits until the standby reaches their ends within a second, and stores the join. A writer that holds answers then begins a new term, so the standby levels again.
The standby notes the topics as `unjoined` in the commit that takes the join, and keeps them closed until its point has them all.

| Option, by reasoning | Verdict |
|---|---|
| Copy them while they are in no link | The cleanest promise. But every hook that keeps a copy a copy goes by the link, so each would need a second case |
| A second, hidden link | Copies both coordinators' logs again, and the hand-over still disarms |
| Keep plain topics open at a failover, as before | A pipeline's input opens without its results |
| Hold back the added groups' offsets | A group without offsets may skip to the end. Its topics are closed instead |

`JoiningTest` has the stories, and the weakened form: a join that does not level again breaks `LOSSLESS_TAKES_NOTHING_BACK`. The seeded simulation widens and narrows the link among its faults.
`first_copy_on_a_synchronous_link.py` fails over without loss during a first copy.

The first run of that case found the standby 10 s late with the new topic. Its sync had planned with the link from before the change, and counted that as settled; the rejoin used to hide this.

## Leaving a first copy behind

Only the writer has such a topic whole, so that cluster must never become its standby. `core.flip.Withdrawal` takes the addition back before a switchover, and before the old writer's rejoin.
Nobody is disarmed: a standby that has not heard of it keeps the topic closed at a failover, and the writer's compare-and-set orders it with the join. The other cluster's controller
deletes its part in the batch that changes the link.

| Option | Verdict |
|---|---|
| The command line runs an ordinary `link alter` first | Built first (697a96c6). It disarmed and made the standby rejoin, cost every switchover one more call, and no simulation could see it |
| The topic stays in the link, with the other writer | A link would have two writers. Not built |
| Delete or set aside the part in a step of its own | Between the steps a waiting producer can create the name again, and the old writer would take its own copy for a deleted one. By reasoning |
| Withdraw inside the rejoin's job | By then the old writer has overwritten the topic's open transactions and taken the new writer's offsets. By reasoning |

The part on a new writer may be the last replica, so it goes only once the old writer has shown as many offsets. Topics that had joined on the old writer are not withdrawn,
since a lost transaction may have written them.

A switchover first waits 13 s for the join, and up to 32 s more if at that pace the copy should end within 25 s (`FirstCopyWait`, for 0.5.0 K5). No write pauses meanwhile.
Two earlier forms never waited: one asked the stream of positions, which leaves joining topics out, and one measured for 3 s, while a copy throttled to 1 MB/s moved every 11 s. A slower throttle can still hide the pace.
Waiting for any copy would hold up the other topics for hours. A dry run still names the topics, since it waits for nothing. `by-hand/switchover_awaits_a_first_copy.py` shows the wait.

An addition that also removes names, or brings a topic that the standby has, still disarms for a rejoin, which compares the copies. It now sets `earlier` too, so the first copy is outside the promise.
It sets no `earlier_groups`, and so is never withdrawn: the standby's copy may be all that is left of its own records, and no one pattern says what would remain.

`Promises` has two more invariants, and `JoiningTest` a weakened form for each: a rejoin that keeps the first copy, and a withdrawal after the join. The seeded simulation at first made no withdrawal in 3,000 seeds.
One seed in 16 now starts a first copy that outlasts the storm, which gave 16. It found one fault: the deposed writer's own copying of the new selection overtook the order, whose second attempt then named no topic.

## A transaction that outlasts a deletion

It can commit after the topic is gone, as on stock Kafka, and no marker then reaches a kept copy. Aborting it would fence a producer in production for the sake of a copy that is seldom restored.
So `restore-topic` names each transaction that is open in the copy, and needs `--accept-partial`. It used to abort them before it looked, which would have hidden them from a second attempt. A kept copy [later learnt of such commits](bugs/commit-outlasts-a-deletion.md).

## Runs on processes

| Case | Without its fix | With it |
|---|---|---|
| `switchover_in_a_first_copy.py` | The switchover is refused | Passed |
| `rejoin_after_a_first_copy.py` | The rejoin had not returned after 300 s | Passed |
| `deleted_under_a_transaction.py` | A kept copy lacks the group's offset, so the run does not reach the restore | Passed |

Of the fifteen outside scripts for the losses, 14 passed on cfdb8f3b, once each. The other restores a backup from before the link without setting `link.id`.

## Tests that were replaced

| Test | Was | Is |
|---|---|---|
| `restored_topic_torn.py` | Deleted while the standby lagged | Cuts the line first, and also asks for a whole copy on the writer |
| `topics_around_a_rejoin.py` | Two kept copies | Also the old writer's own |
| `results_in_an_added_topic.py` | An expected failure: no input without its result | The input and the results are closed, and named |
| `added_topics_are_not_torn.py` | A plain added topic opens, and the loss has no bound | It stays closed, and the rest's loss has a bound |
| `AwkwardTopicsIT`, the failover in a first copy | The added topic opens short | It is pending, `check` names the way on, and it then opens as before |
| `JoiningTest.aFirstCopyLeavesTheRestArmedAndLevel` | A switchover's dry run is refused | It names the topic, and the rejoin returns the rest to zero loss |

## What is left

- A flip wastes the first copy, and is refused while following clients use the topic. A switchover could wait for the copy (0.5.0 K5), but 0.5.0's manual promises that it flips the rest, and a copy can take hours. So that was not built.
- An addition that also removes names, or that the standby has a copy of, disarms for a moment, and no flip leaves it behind.
- A synchronous link is not level for a second or two at the join. A failover just then leaves the topics closed, and the rejoin waits until they are opened or deleted. So it does once only some are opened.
- A standby that fails over before it has heard of an addition is staged only in the simulation. The old writer's side is that of `rejoin_after_a_first_copy.py`.
- A deletion sent straight to a controller, or through a broker of 0.3.1, is not held.
