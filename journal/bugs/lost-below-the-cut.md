# A new writer lost what the failover kept, and `lost` said 0

IDs: 0.5.0 K1, 0.5.0 K150, suspects-7, suspects-8, cutsa-2
State: fixed
Found by: a model attacking the rules on real processes, at 19e095a5

## How it showed

Five seconds after a lossless failover, every replica of some partitions lost power. They reopened below their cuts, without 484 acknowledged records. The old writer rejoined with whole disks and quarantined those.
`lost` called them unacknowledged, so an operator would have purged the only copy.

A model staging a code review's suspicions showed the loss again on release 0.5.0. It also showed that `lost` gave a complete zero until the old writer had rejoined.

## Cause

Nothing synced the copies, and no log of a writer without a standby was doubted. The verdict was taken to cover the whole quarantine. It covers only what lies beyond the cuts.

## Fix

Before a rejoin saves a range that starts below its cut, it records `below-cut`. The failover then counts as lossy for the rejoin's report, `lost` and a replay, as when the verdict is retracted for a shrunken shadow.
That also counts the few records beyond the cuts that nobody was told of, as any lossy failover does. Judging each record would have split transactions.

That left the loss itself, as Kafka's own rule. From release 0.5.1 [the cuts are synced before the opening](../durable-cuts.md), at the cost given there. A log that still ends below its cut stays closed, and withdraws the verdict.

A second reader then staged it with transactions. Where only a commit's marker was lost, the new writer aborted that part as hanging, and the rejoin took that abort for the marker which had crossed.
`lost` called itself complete with one record of three. It now tells the two by the marker's epoch (`SurvivingCommits`). A replay then wrote the part of version 1. It refused both of version 2 as not whole, so those must be exported.
It was feared that such a part counts as lost if a commit marker beyond the cut takes it in (0.5.0 K139). It does not: the producer's next marker in the writer's log decides, wherever it lies. `RangeReplayTest` shows that.

## Test

`flips/power_fails_after_the_failover.py`. `replay/lost_below_the_cut.py` and `marker_lost_below_the_cut.py` required the short log to reopen. They now require it to stay closed, and demand the same of `lost` after the operator's word.
