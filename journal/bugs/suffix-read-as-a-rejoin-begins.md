# An old writer showed its unacknowledged suffix as its rejoin began

State: the likely cause is fixed
Found by: a model running [a drill at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

After a lossless failover the killed region was started again, and `rejoin` was ordered as soon as its last broker listened. 87 ms after `REJOINING` was stored, a reader of that cluster's direct listener
got offsets 4314 to 4319 of one partition, which were exactly its suffix. No other reader or partition did. That breaks P7, since the records are gone. No producer had been told of them.

## Cause

Found by reading, and not reproduced. `BoundedWatermarks#bound` reads the link as `DEPOSED`. `LeasedProtections#holding` then reads the view again, finds `REJOINING`, and says that nothing is held.
So the watermark rises to the local mark. It needs a follower's fetch just as the view changes, and this partition's followers had only just reached their leader.

## Fix

`holding` says that everything is held to a caller that still sees a synchronous writer. c7a9d1f8 had `bound` start again instead, which would have left the same race to `Confirmations`.

## Test

`LeasedProtectionsTest`, which fails without the fix. The race has not been staged on real processes.

Since 0.5.1 a second rule stands in the way (0.5.0 K95): [a rejoining writer serves no records](old-writer-serves-its-suffix.md) of a log that it has yet to truncate, wherever its watermark is.
`logs/unacknowledged_suffix.py` passed once more on dc5c19ce. Nothing was run at the drill's size.
