# A copy that starts later than the writer

IDs: logs-1, logs-1b, logs-3, logs-8, history-2, regions-1
State: fixed
Found by: a model testing logs, replicas and link changes

## How it showed

An old writer had deleted records that a failover brought back, or a copy had expired records while out of its link. `check` and `verify` passed.
The next planned switchover then lost those records on both clusters: up to 150 of 180 in the test.

## Cause

An alignment compared only the ends of two logs. An empty copy shared everything, and Kafka never lowers a follower's start.

## Fix

No in-sync replica may start above the first record that the writer needs (`Planner.lacksHead`, and `Copy.lacksHead` while fetching). Otherwise the suffix
goes first, and the log is copied again as a refill, whose leader keeps the old copy. Such a refill is whole where the old copy ended. An absent follower
restarts at 0 on its note. The writer says what its retention has expired, by time or size, and that is excused. `verify` applies the same rule, and a
switchover's rehearsal refuses a copy that fails it.

Emptying a follower that starts above its leader was rejected, since it may be electable.

## Test

The cases `heads_at_failback`, `relinked_head`, `failover_in_recopy` and `writer_loses_tails` fail on 0.3.0. The log simulation's `head-kept` fails at seed 52
without the fix.

## Cost

A partition is copied again if the writer forgets a `DeleteRecords` in a crash, or if one had not crossed at a switchover. The final point carries no log starts.
