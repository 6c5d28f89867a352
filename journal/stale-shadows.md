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

After `--abort-open-transactions` the failover is still a doubt until the rejoin has ended. I first let stale coordinators abort their own. A second reader found that a commit which was decided beyond the final point
stands on the old writer, perhaps with some markers, while the new writer's cut has aborted it.

A first design aborted a stale coordinator's transactions in the take-back's own step. Reading showed that one with offsets alone would then send its marker before the settlement installs those offsets.

## Checks

`CoordinatorSimulationTest` now switches over up to three times in a run. It fails if a stale shadow gives receipts, is read, is renewed before the settlement, or lets its coordinator retire. It models that for the transaction log only.
