# An old writer showed its unacknowledged suffix as its rejoin began

State: open
Found by: a model running [a drill at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

After a lossless failover the killed region was started again, and `rejoin` was ordered as soon as its last broker listened. 87 ms after `REJOINING` was stored, a reader of that cluster's direct listener
got offsets 4314 to 4319 of one partition, which were exactly its suffix. No other reader or partition did. That breaks P7, since the records are gone. No producer had been told of them.

## Cause

Found by reading, and not reproduced. `BoundedWatermarks#bound` reads the link as `DEPOSED`. `LeasedProtections#holding` then reads the view again, finds `REJOINING`, and says that nothing is held.
So the watermark rises to the local mark. It needs a follower's fetch just as the view changes, and this partition's followers had only just reached their leader.

## Fix

None yet. Have `bound` start again if the view has changed while it ran.

## Test

None. `logs/unacknowledged_suffix.py` passes.
