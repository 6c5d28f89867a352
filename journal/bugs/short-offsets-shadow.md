# A short offsets shadow opened, and pipelines repeated results

IDs: core-3, brk-2, 0.5.0 K167
State: fixed
Found by: a model testing logs and transactions

## How it showed

The standby lost power, and the writer died before it was back. 19 of 60 inputs got two committed results, and nothing said so.

## Cause

Only the link's own partitions stayed closed when they were short of the point. And the shadow's older offset won over a newer one that the coordinator still had.

## Fix

The newer offset wins. Where both logs lost the tail, the offset is on no disk of the standby, and the coordinator cannot tell which case it is in.
So a failover notes each group of that shadow, and refuses its commits in transactions until a plain commit sets its offsets (`HeldPipelines`).
A tail that the writer itself dropped does not count, by the rule that the link's own partitions follow (`LostMarks`).

The first version spared a group whose surviving offsets were plain commits. But a switchover or a reset leaves a pipeline so, and 40 of 40 results were made twice (brk-2, found by a model testing the fix).

A group whose every record was in the lost tail looks like a new one. So for `offsets.retention.minutes`, that coordinator treats any group without an offset in the same way.

## Test

`cases/groups/short_offsets_shadow.py`. It is expected to fail only for the cost below.

## Cost

A pipeline that had lost nothing, or is new, is stopped too, if it shares the shadow's partition. So it is if that partition's high watermark is over 10 s late at the failover. `check` also names plain groups there, until their next commit.
