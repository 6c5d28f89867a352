# An exactly-once Connect source failed for good at a quick failover

IDs: cli2-4
State: open
Found by: a model testing clients and connectors

## How it showed

After the failover of an isolated or deposed writer, the task was FAILED until an operator restarted it, in 3 of 3 runs. Nothing was lost or repeated.

## Cause

Each transactional producer must abort once after a failover, and Connect takes that for fatal. Where the region was killed, the worker had no coordinator for 3 s, and so restarted its tasks anyway.

## Fix

By its source, a worker restarts its tasks only when it has found no coordinator for a heartbeat's interval. A dismissed one keeps them.

One attempt failed: for ten seconds after a failover, a client whose ID starts with `connect-` found no coordinator. The worker stopped its tasks, but its session had run out too, so the leader held them back
for `scheduled.rebalance.max.delay.ms`, five minutes. That would strike every Connect cluster. A wait between 6 s and the session's 10 s would fit only default settings on a quick machine.

The failover's runbook says to restart failed tasks.

## Test

`cases/producers/connect_source.py`, expected to fail, as a race: in one run the worker restarted the task by itself.

## Cost

None.
