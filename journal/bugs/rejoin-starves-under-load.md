# A rejoin on a full line waits long for its last partition

State: fixed on one machine; not run at full size
IDs: 0.5.0 K111
Found by: a model running [drills at full size](../many-truncations.md), and staged by one testing overload

## How it showed

The line carried 3 MB/s, and producers offered 3.3, a quarter of it to one partition. A backlog of 33 s of the line was not copied in 124 s.

## Cause

Partitions that have caught up go on filling the line, on more connections than the one that has not.

## Fix

[Holding writes back](../pushing-back.md) made every backlog shrink, but the brokers that had caught up went on filling the line. Now each tells the others of its backlog, and [all leave room for it](../pushing-back.md#sharing-a-full-line).

## Cost

By reading, not measured: a broker that has found the line full writes at half its rate until no broker is behind, also if that one's own connection is the limit.

## Test

`PushbackTest`, and `by-hand/rejoin_on_a_full_line.py`. That ended in 70 s, of which the line needs 67 at half the rate; it had not in 120.
