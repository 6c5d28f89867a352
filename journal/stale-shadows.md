# Failing over just after a switchover

## The problem

On a synchronous link the new writer answers as soon as the old one gives receipts, which is seconds before that has rejoined. [A failover in between](bugs/failover-just-after-a-switchover.md) was refused.
The topics were never the difficulty: a lossless cut keeps each log to its end, and a take-back raises the epochs before it seals. The coordinators were. Each partition of the two
coordinator logs crosses at its own pace, and its shadow is missing at a first switchover, and two generations old at a later one. Meanwhile the rejoin had overwritten the old writer's own open transactions.

## Options

| Option | Finding, by reasoning unless a run is named |
|---|---|
| No receipts until the rejoin has ended | Every write would wait for a recovery point and for the slowest shadow |
| Copy both logs back before the fence | It shortens the backlog, but the new writer's settlement still crosses after the open. So the question remains, for less long |
| Tell the settlement by the coordinator's epoch | A standby is in its band long before it settles, and other links raise that log too |
| A tombstone in the log that ends the settlement | Compaction removes it after a day |
| **A shadow is stale until a stored note says otherwise, and gives no receipt meanwhile** | Chosen. It costs one controller commit before a coordinator's first answer. Plain writes do not wait for it |

## What was built

The handover's own commit stores `StaleShadows`. A shadow's leader notes it as renewed once it has replicated all that the source had at the alignment (`ShadowRenewals`). The note is a compare-and-set on the
link's version, so a failover's seal fixes the set. A source that has yet to settle does not describe its transaction log.

| For one partition | Stale | Renewed |
|---|---|---|
| Receipts | None, so its source has answered nothing and sent no marker | As usual |
| Dropping it, or copying it again after compaction | Costs nothing | Ends `LEVEL` |
| The rejoin | Leaves the coordinator's transactions, members and open offsets alone | Replaces them |
| A lossless failover | Keeps the coordinator's own state, and aborts what is open in it | Settles from the shadow |

The two logs need not agree. A commit that is decided in a renewed transaction shadow ends the offsets that a stale group coordinator still has open, and it cannot have completed, since its marker there had no receipt.

A first design aborted a stale coordinator's transactions in the take-back's own step. Reading showed that one with offsets alone would then send its marker before the settlement installs those offsets.

## A switchover that aborts

Its leaders used to write the abort markers at the cut. A commit that was decided beyond the final point then stood on the old writer, perhaps with some markers, while the new writer had aborted it.
So the failover stayed a doubt until the rejoin had ended.

| Option | Finding, by reasoning |
|---|---|
| Stale coordinators abort their own | The first design. A second reader found the commit above |
| A doubt only while a shadow is stale or a copy unaligned | Shorter, but not gone. And a renewed coordinator would not know of a marker that has yet to cross |
| Abort on the old writer, before the final point | A switchover that times out would have aborted for nothing, and the pause would wait for markers |
| **Cut as any switchover does, and let the new coordinators abort,** as at a [lossless failover](lossless-promotion.md) | Chosen. Their markers wait for the decision's receipt, so the table above holds unchanged |

A transaction from before the link may have only offsets in it. Those now cross, so it must cross too. My first form aborted it on the fenced writer, where it never ended, and the switchover timed out.
It is now stored as the link's before the final point.

Two more bugs of this window: [an ID that changes links](bugs/id-changes-links-at-a-switchover.md), and [a new writer that loses power](bugs/new-writer-loses-power.md).

## Checks

`CoordinatorSimulationTest` now switches over up to three times in a run. It fails if a stale shadow gives receipts, is read, is renewed before the settlement, or lets its coordinator retire. It models that for the transaction log only.

`SynchronousTest.anOldWriterThatHasNotRejoinedCannotFailOverWithoutLoss` was replaced by four `anOldWriter` stories. A model that did not write them found them stricter, and recorded six such deaths of its own, all lossless.

The refusal after a switchover that aborts gave way to `anOldWriterWhoseTransactionsWereAbortedFailsOverWithoutLoss`. Another model read it and found it as strict. It noted that no aborting round of the case hides both logs.

On processes, one broker a side and 60 ms apart, librdkafka producers ran transactions over three partitions and an offset, and the new writer was killed at a chosen time after its open.

| Build | Kills | Result |
|---|---|---|
| Before | At 0.5 s, with `--accept-loss` | A lossy failover. One producer was fenced for good, and others had not gone on after 120 s. The logs were not compared, so dropped commits remain reasoned |
| This change | Four, at 0 to 0.7 s | Lossless. After a fifth, at 0.45 s, 7 of 12 producers did not come back, and the logs were not compared |
| The same, 48 producers | Three, at 0.4 to 0.5 s | Lossless, but after the third, 3 did not come back |
| With the [turn-round](turning-round.md) | 14: two before the open, nine in the rejoin, three just after it | No flag. Of 31,530 commits none was lost, torn or doubled |

Those three producers had asked the old writer for its brokers alone. That answer listed no spares, so they forgot the only cluster that survived. Such a producer now gets them.

## Three wrong answers that reading found

| Fault | Mend | Not chosen |
|---|---|---|
| A commit's thread passed the fence, and stalled through a switchover that aborted it. The old writer then decided it, and a failover before the renewal would commit it | The fence judges it again once Kafka shows it as pending (`TransactionFence#takesBack`). The final point waits for what is pending, so one of the two sees the other | Counting the requests under way: one that is never answered would hold every switchover |
| On a link of some topics, a transaction from before the link is not stored as the link's. Its offsets crossed a lossless failover, and stayed open for good | Offsets that are open in two sweeps, 15 s apart, are aborted if no coordinator knows their producer (`OwnerlessOffsets`) | Storing it as the link's before the link is level: a change of the link degrades nothing. Taking over every transaction with offsets: most are bystanders' |
| On a direct listener of such a link, a start that may be a bystander's is answered after 1 s without a receipt. A failover fenced that instance, and let its predecessor go on | A carried entry yields to a later epoch, or to the other cluster's range if its own producer ID is from before the link (`TransactionalId#missesStartOf`). That instance aborts once, and the earlier ones are fenced | Holding every start: an isolated writer's unlinked applications could not start |

My first form of the third knew only the epoch. The case showed that the first start after a link is made changes the producer ID.

`LateCommitIT` holds the commit's thread, and `cases/producers/lossless_on_a_link_of_some_topics.py` has the other two.

## Left

1. If the instance that such a start had fenced comes to the new writer first, it goes on, and its successor can be fenced. The new writer has the same bytes as without that start. `TransactionalIdTest` shows it.
2. Not staged: a transaction coordinator that settles late. A late group coordinator lost nothing on either side, in `by-hand/late_coordinators.py`. A share group kept its acknowledgements in one run by hand, with a stale offsets shadow. The log simulation stores no `StaleShadows`.
