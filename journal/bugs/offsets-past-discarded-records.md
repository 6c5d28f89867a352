# The standby's own groups kept offsets past the records that a link discarded

IDs: bgrp5-3, suite-5
State: fixed, unless a coordinator fails during the truncation
Found by: a model testing the fix for [a stale source](stale-source.md)

## How it showed

A topic was written on the standby while it was out of the link, and two groups there read that. After `link alter` or `link create` with `--discard-differences`,
the consumer group stood 10 records past the cut, and the share group skipped 11 of the writer's 30.

## Cause

A failover, a rejoin and a release lower the offsets on the logs that they cut. A copy's first alignment did not.

## Fix

Before a leader truncates a log that is joining its link, every coordinator lowers its offsets on it (`DiscardedOffsets`). That is repeated afterwards, for readers that were running.
Share groups are set back through Kafka's own reset, which also drops what was acknowledged beyond their start offsets. The writer's groups are then copied again.

On slow cores the share group skipped those 11 once more. It had got past the cut again, and the second lowering was refused, since the new link's version had just changed. It is now repeated under the present version.
**Left, by reading:** if that lowering fails for another reason, there is only a warning in the log.

A consumer that commits its old position after that is not judged, as after an unclean election on any cluster.

## Test

`cases/groups/discarded_offsets.py`, which meets the changed version only by a race. A patched build paused before the truncation and refused the second lowering once. It skipped 11 records at both steps without the repeat, and none with it.

## Cost

Such a truncation waits while a coordinator of the standby is offline. The members of a share group that reads the partition join again, and may get some records twice.
