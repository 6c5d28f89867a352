# An exactly-once Connect source failed for good at a quick failover

IDs: cli2-4, bflip3-2, 0.5.0 K82
State: fixed; open for tasks with their own `client.id` or `transactional.id`, and for a heartbeat interval over 10 s
Found by: a model testing clients and connectors

## How it showed

After the failover of an isolated or deposed writer, the task was FAILED until an operator restarted it, in 3 of 3 runs. Nothing was lost or repeated.

## Cause

Each transactional producer must abort once after a failover, and Connect takes that for fatal. Where the region was killed, the worker had no coordinator for 3 s, and so restarted its tasks anyway.

## Fix

By its source, a worker restarts its tasks only when it has found no coordinator for a heartbeat's interval. A dismissed one keeps them.

So when a task's producer has had to abort, and has no successor after 5 s, every broker hides its group's coordinator from the workers for 10 s. The coordinator repeats
their heartbeats meanwhile (`ConnectTasks`).

The first attempt hid the coordinator from every Connect cluster for ten seconds after a failover. The workers' sessions ran out too, so the leader held their tasks back
for `scheduled.rebalance.max.delay.ms`, five minutes.

In 1 of 28 failovers of a live writer, a default worker found its coordinator all through the 10 s. Probably the old writer named it. Both clusters now hide it, by replacing the answer.
If the task has not come back 30 s later, they do so once more, for 30 s. A worker is no longer told by its client ID: the group's coordinator confirms that the group is Connect's, and it is hidden from everybody.

Only a task's default IDs tell a broker its group, and it is not told a worker's heartbeat interval. For other tasks, the failover's runbook says to restart them.

## Test

`cases/producers/connect_source.py` has idle tasks at a lossy failover. `connect_source_in_a_transaction.py` has a lossless one, and a worker with its own ID and 9 s between heartbeats. Neither forces the old writer's answer.

## Cost

Every task of that Connect cluster restarts, about 15 s after the first one has failed, and pauses for some seconds. If the failed task is removed meanwhile, the others pause a second time, for 30 s.
