# The standby does not follow an accepted restore

IDs: regions-5, regions-3
State: fixed
Found by: a model testing restores

## How it showed

After `link accept-restore` the recovery point never moved again, and a planned switchover kept 16 of 105 commits. A partition that the backup lacked stayed on the
standby, and came back at a failover.

## Cause

A restored writer's epochs go back, so none of its marks passed the stored ones. Extra partitions are removed only by a rejoin.

## Fix

The writer stores the acceptance. The standby then rejoins, and drops its point and safe offsets before it may truncate. That takes two commits: storing a piece does not
raise the link's version, so only after the first is it known which pieces there are.

## Test

The cases `accepted_restore` and `restored_writer_lacks` fail on 0.3.0. The log simulation's `point-moves` fails without the fix, in a scene.

## Cost

The standby cannot be promoted from a second or two after the acceptance until it has a new point. A failover before that opens the standby's own copy.
A restore that was accepted under 0.3.0 is found in the writer's history once all nodes are upgraded, and the standby rejoins then. Only a scene of the simulation shows that.
