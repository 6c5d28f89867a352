# One partition that lags stops retention on the whole standby

State: open
Found by: a model running [drills at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

Twice, while the link was degraded, the standby's disks filled and its brokers stopped. They had room for only about a minute and a half beyond the retention. The writer's did not fill.
The first time, `status` had said that deletions wait for ten partitions.

## Cause

A log's start takes effect only once the standby holds all that was written before it, in every partition. So the standby needs room for the whole link's rate times the worst partition's lag.

## Fix

None yet. Leave that room, and act on the problem that `status` reports.

## Test

None.
