# A lossless failover, checked on real logs

## The problem

The protocol's simulation has no logs, and assumes that a held write is kept. Nothing checked that over real truncations, elections and losses of power.

## What was built

Seeds from 2,000,000,000 on run a synchronous link through the real `BoundedWatermarks`, `ReceiptKeeper`, `CopyReceipts.receipt` and `IntactCopies`. Whatever has been below the writer's high watermark counts as told,
since that is what Kafka acknowledges and shows. Any receipt that was ever sent may arrive again at any time. `SimLossless` models the standby's claim: it is level once a copy has reached the writer's end with no doubt,
and stops being so only when the real code calls `Levels.endLevel`. A failover from that state must keep all that was told, both at its verdict and as it opens.

| Run | Result |
|---|---|
| 1,500 seeds | No promise broken |
| Without the watermark's hook, which is an asynchronous link | The first seed loses five batches |
| Without `IntactCopies.mayHaveShrunk` | None of 1,500 seeds notices, since the model's recovery point follows a receipt in the same round and shows the loss too. A scene with a loss of power between the two does |
| Without the rule that a follower joins the ISR only at the local mark | None of 1,500 seeds notices. The model lets a follower join only after a fetch that found nothing, so that rule is not checked here |

One failure was the simulation's own. Local marks are in a static map, which outlived a broker's crash, so the mirror read an unreplicated batch. Each broker now has its own, for one run.

## What it leaves out

Coordinators and their answers, degrading, the real levelling, and a restored writer. The promotion is the ordinary cut at the log's end, which aborts open transactions itself.
