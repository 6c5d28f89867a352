# The states of a synchronous link, and its verdict

[Degraded periods](degraded-periods.md) has the shelved first design, which chose topics. This is what 0.5.0 kept and changed. The mode now belongs to the link.

## What changed, and why

| Question | Options | Chosen |
|---|---|---|
| What lets a broker pass a receipt | Whatever its latest lease was asked with, expired or not (before). Or: its metadata says DEGRADED, and it has an unexpired degraded lease of that period | The second. With one bit to promise, a broker can begin to hold on its metadata alone, so a return needs only the existing `ConfirmView`, and a deposed or restarted broker holds by default |
| What the witness remembers | A number for each of two generations, also from any call of the writer (before). Or one ticket for each cluster, from grants and introductions only | The second. A writer that stored DEGRADED in isolation and got no lease no longer spoils the verdict when its line returns |
| A degraded request at a level standby | Refuse until the driver's news arrives (before). Or the asked broker stores that it is not level | The second. With the witness and the writer's driver both down, the first ends all leases |
| When the verdict is made | At the report (before); at the witness's answer to the seal; or before the seal | Before, through the hold. The witness seals only if it has given no degraded lease since the standby's term. The hold's usual condition, no grant at all, would never let `--depose-live-writer` through |
| A backup or a power cut that says LEVEL | The stamp at the witness; or knowledge that is never stored | The second (`Continuity`). A stamp misses a backup of the last second, and a power cut. The price: a standby that restarts as a whole after its writer's death needs `--accept-loss` |
| Flapping | Nothing (before: 11 periods in four minutes); a pause that doubles | 1 s to 32 s. A simulated lag that returns at once degrades 5 to 9 times in two minutes; the test asserts that range |

The order carries its verdict from the hold on, so a later driver never judges again, and an order that is repeated with the operator's word keeps it.

## What the checks found

Seven weakened rules each break the simulation. `LEVEL_GRANTS_DEGRADED` did not show in 20,000 seeds at first, since the driver's news outran it. A fault that takes a
region's witness and driver before it dies now stages it.

30,000 seeds gave three runs with two writers, one of them on an asynchronous link: [a writer was vouched back beside a hold](bugs/vouched-beside-a-hold.md).
Seed 14762 of that version reported a failover's success while a switchover had already fenced the new writer. It held its lease, so I take that for the check's strictness, and left it.
For 0.5.1, seeds 0 to 29,999 ran again on 7c1f059c, with 16,304 switchovers and 17,461 failovers, and broke no promise.

A wrong guess: that an old writer which is level from its handover may fail over losslessly while it rejoins. A lossless promotion leaves open transactions to the
coordinators, and its shadows may lack them. It is now a doubt.

`flips/only_lossless_unasked.py` runs the refusal, the return, a lossless failover and a rejoin on real processes, one broker a side.

## Verdicts that turn out wrong

| Case | Now |
|---|---|
| A copy goes offline after the verdict, and comes back on a disk that may have lost records | It stays closed until the operator opens it, and the report loses its verdict (`ShrunkCopies`). Opening it with only a changed report was the other way, but no offset is clamped after a lossless failover, so a group could skip new records. `flips/copy_shrinks_after_the_verdict.py` |
| An offsets shadow comes back like that after the opening | Its leader notes it, and retracts the verdict when a coordinator asks for its end, which only one that has yet to settle does. That coordinator holds its pipelines. Storing who had not settled at the opening was the other way, but that misses one that loses its mark later, and needs a second note to end. `flips/offsets_shrink_after_the_opening.py` |
| A handover that is taken back had no verdict. One that could not keep its transactions was even cut as a lossy failover | It is judged in its hold like any other, and goes ahead with a doubt too. The simulation now requires one or the other |
| A false `continue-alone` | The old writer notes that it passed its receipts (`Passes`), and its rejoin overrules the verdict. `replay/false_lossless_verdict.py` |
| A write with `acks=1` from before the link held | Levelling already covered those that had been answered (`EarlyAcks`). One that stalls until after that is now refused as its answer leaves. `FenceTest` |

## Left to do

1. The seconds after a switchover are [lossless now](stale-shadows.md), unless it aborted transactions.
2. [Mended in 0.6.0](level-by-ends.md), with the next. **Levelling goes by `KeptUntil`,** twice, and `ReconcileTopics`. So a stalled recovery point prolongs a degraded period. Taking each log's local mark would not wait for it.
   That costs time and no right answer. The standby's offsets, log starts and readers follow the point too, so they would need their own proof first.
3. At 2 x 48 and 600 MB/s levelling took 19 to 28 s for that reason. A lossless promotion reads shadows and logs to their ends, so replicated ends would do for all but a `DeleteRecords` from the degraded period. The standby cannot tell that from retention.
4. The pause between returns is in the driver's memory, so a new driver starts at none.
