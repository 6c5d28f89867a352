# A switchover to a lagging standby stopped all writes for 30 s, and failed

State: fixed
IDs: stress-1
Found by: a model testing overload

## How it showed

A topic of large records was behind, and one of many small records kept up. The dry run passed, and the switchover timed out, in 4 runs of 4.

## Cause

The estimate divided all lacking records by all copied ones.

## Fix

Only partitions that stay behind count, topic by topic, and the slowest topic decides. A copy that has not moved is given 6 s to show its rate. So more switchovers are refused, and some begin 4 s later.
Each partition by itself would be too noisy, since a backlog crosses in lumps. A pause that has begun still runs to its timeout.

## Test

`BacklogTest`.

## Cost

By reading, not measured: more switchovers to a lagging standby are refused than on b2c90192, and some begin 4 s later. One to a standby within 1.5 s measures nothing, as before.
