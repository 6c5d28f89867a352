# `lost` said 0 when the new writer had lost what the failover kept

State: the wrong answer is fixed; the loss is a known issue
Found by: a model attacking the rules on real processes, at 19e095a5

## How it showed

Five seconds after a lossless failover, every replica of some partitions lost power. They reopened below their cuts, without 484 acknowledged records. The old writer rejoined with whole disks and quarantined those.
`lost` called them unacknowledged, so an operator would have purged the only copy.

## Cause

The verdict was taken to cover the whole quarantine. It covers only what lies beyond the cuts.

## Fix

Before a rejoin saves a range that starts below its cut, it records `below-cut`. The failover then counts as lossy for the rejoin's report, `lost` and a replay, as when the verdict is retracted for a shrunken shadow.
That also counts the few records beyond the cuts that nobody was told of, as any lossy failover does. Judging each record would have split transactions.

The loss itself is Kafka's rule: with no standby, what no replica has synced goes with their power. Syncing every log after the opening would shorten the window for the old records only, and compete with the first writes. It was not built.

A second reader then staged it with transactions. Where only a commit's marker was lost, the new writer aborted that part as hanging, and the rejoin took that abort for the marker which had crossed.
`lost` called itself complete with one record of three. It now tells the two by the marker's epoch (`SurvivingCommits`). A replay then wrote the part of version 1. It refused both of version 2 as not whole, so those must be exported.
Left, by reading: if a commit marker beyond the cut takes such a part in, it counts as lost although it is visible.

## Test

`cases/replay/lost_below_the_cut.py`, which fails on 19e095a5, and `marker_lost_below_the_cut.py`.
