# An old writer showed its unacknowledged suffix as its rejoin began

State: open
Found by: a model running [a drill at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

After a lossless failover the killed region was started again, and `rejoin` was ordered as soon as its last broker listened. 87 ms after `REJOINING` was stored, a reader of that cluster's direct listener
got offsets 4314 to 4319 of one partition, which were exactly its suffix. No other reader or partition did. That breaks P7, since the records are gone. No producer had been told of them.

## Cause

Not traced. `BoundedWatermarks#bound` should keep the watermark still until the copy is aligned. The partition's followers could not reach its leader until 1.5 s before, and
their watermarks fell to 4200 within 0.2 s of the read. So that broker had only just started. Look first at its view of the link between `DEPOSED` and the raise.

## Test

None. `logs/unacknowledged_suffix.py` passes.
