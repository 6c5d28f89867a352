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

The broker that gets a deletion holds it (`Deletions`), since the controller cannot wait. `core.sync.Leaving` then does three things.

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
| A switchover | Takes it out of the link first (`cli.JoiningTopics`), unless following clients use it. The driver refuses one that does not |

`core.flip.Joining` announces the topics, waits until the standby reaches their ends within a second, and stores the join. A writer that holds answers then begins a new term, so the standby levels again.
The standby notes the topics as `unjoined` in the commit that takes the join, and keeps them closed until its point has them all.

| Option, by reasoning | Verdict |
|---|---|
| Copy them while they are in no link | The cleanest promise. But every hook that keeps a copy a copy goes by the link, so each would need a second case |
| A second, hidden link | Copies both coordinators' logs again, and the hand-over still disarms |
| Keep plain topics open at a failover, as before | A pipeline's input opens without its results |
| Hold back the added groups' offsets | A group without offsets may skip to the end. Its topics are closed instead |

`SynchronousTest` has the stories, and the weakened form: a join that does not level again breaks `LOSSLESS_TAKES_NOTHING_BACK`. The seeded simulation widens and narrows the link among its faults.
`first_copy_on_a_synchronous_link.py` fails over without loss during a first copy.

The first run of that case found the standby 10 s late with the new topic. Its sync had planned with the link from before the change, and counted that as settled; the rejoin used to hide this.

## Tests that were replaced

| Test | Was | Is |
|---|---|---|
| `restored_topic_torn.py` | Deleted while the standby lagged | Cuts the line first, and also asks for a whole copy on the writer |
| `topics_around_a_rejoin.py` | Two kept copies | Also the old writer's own |
| `results_in_an_added_topic.py` | An expected failure: no input without its result | The input and the results are closed, and named |
| `added_topics_are_not_torn.py` | A plain added topic opens, and the loss has no bound | It stays closed, and the rest's loss has a bound |
| `AwkwardTopicsIT`, the failover in a first copy | The added topic opens short | It is pending, `check` names the way on, and it then opens as before |

## What is left

- A switchover during a first copy takes the topics out by an ordinary change, which disarms for a few seconds and wastes the copy.
- `pending-cuts` advises starting brokers also for topics that were joining. `cut-stuck`, beside it, names the way on.
- An addition of a topic that the standby already has, or one with other changes, takes the old way: it disarms, and degrades a synchronous link until the copy ends. Staging it needs the comparison of copies outside a rejoin.
- A synchronous link is not level for a second or two at the join.
- After a failover the rejoin waits for the closed topics, so the rest has no standby until they are opened or deleted. The old writer has their only whole copy meanwhile.
- If the standby fails over before it has heard of an addition, the old writer's rejoin drops those topics from the link. It keeps them, but a transaction that was open there may hang. Not staged.
- A transaction that stays open for 5 s into a deletion, and commits later, shows as aborted in both kept copies.
- A deletion sent straight to a controller, or through a broker of 0.3.1, is not held.
