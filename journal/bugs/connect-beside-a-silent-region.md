# Kafka Connect stops for minutes beside a silent region

IDs: pipes-1, pipes-2
State: open; the manual has settings that help. No record is lost or repeated
Found by: a model testing clients and connectors

## How it showed

| Trigger | With the general settings for a silent region, or the defaults | With the settings for Connect too |
|---|---|---|
| The writer falls silent, and a lossless failover follows (pipes-1) | 2 of 4 exactly-once sources had failed or wrote nothing after 90 s | All 4 went on |
| The standby falls silent, and the writer's brokers are restarted in order (pipes-2) | With the defaults, 4 of 4 wrote nothing a minute later | The test's minute ran out, and all 4 had written by the next look |

Each figure is from one run, with three brokers a side.

## Cause

A worker that finds no coordinator for 3 s restarts its tasks. An exactly-once task's start reads the config topic within `worker.sync.timeout.ms`, through an idle admin client whose sockets all lead to the silent region.
It fails, and Connect never tries it again.

A worker that is away for its session of 10 s is expelled, and its tasks are held back for `scheduled.rebalance.max.delay.ms`, five minutes.
In pipes-2 that is Twinlog's doing: for ten minutes the writer lists a silent standby's brokers, and the worker waits out a timeout on each as it looks for its coordinator.

## Fix

None in the brokers. None was built for pipes-1, whose waits are inside the worker, on sockets to the silent region.

For pipes-2, listing fewer of the standby's brokers to a worker was not built. A broker cannot tell a worker by its client ID, [as an earlier fix found](connect-task-fails.md),
and a region often loses its line before it dies, which is when clients need that list.

## Test

`by-hand/connect_in_a_silent_region.py` and `by-hand/silent_standby_stops_connect.py` are expected to fail.

## Cost

With no delay of rebalances, a worker's tasks move to the others at each of its restarts.
