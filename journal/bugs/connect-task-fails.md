# An exactly-once Connect source failed for good at a quick failover

IDs: cli2-4, bflip3-2
State: fixed; open for workers with another `client.id` or a heartbeat interval over 3 s, and now and then while the old writer is up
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

Only the default client IDs show a broker that a client is a task or a worker, and it is not told a worker's heartbeat interval. For other workers, the failover's runbook says to restart failed tasks.

In 1 of 28 failovers of a live writer, a default worker found its coordinator all through the 10 s, and its tasks stayed FAILED. Probably the old writer named it, since only the new one's brokers hide it.
Left to try: hide it there too, and look again afterwards. By reading, that must replace the answer, since a following listener gives its own before `ConnectTasks` sees the request.

## Test

`cases/producers/connect_source.py` requires the task to go on, unless its worker kept finding the coordinator. It is then expected to fail for a worker with its own `client.id`.

## Cost

Every task of that Connect cluster restarts, about 15 s after the first one has failed, and pauses for some seconds.
