# A rejoin on a full line waits long for its last partition

State: open, and partly mended
IDs: 0.5.0 K111
Found by: a model running [drills at full size](../many-truncations.md), and staged by one testing overload

## How it showed

The line carried 3 MB/s, and producers offered 3.3, a quarter of it to one partition. A backlog of 33 s of the line was not copied in 124 s.

## Cause

Partitions that have caught up go on filling the line, on more connections than the one that has not.

## Fix

Partly. [Holding writes back](../pushing-back.md) makes every backlog shrink, and 23 of 24 partitions had their point within a minute. Their producers then emptied their buffers at the line's rate, and the last had not finished after 120 s.
Each broker sees only its own backlog. Try slowing the whole link while a copy is starved, or giving that copy its share on the standby.

## Test

`by-hand/rejoin_on_a_full_line.py` is an expected failure.
