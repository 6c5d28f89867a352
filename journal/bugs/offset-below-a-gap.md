# A group skipped to the end after a failover behind a gap

IDs: hist-1
State: fixed
Found by: a model testing histories of clients' requests

## How it showed

The writer deleted records that a group had read while the standby was away, and died while the standby caught up. The group's offset lay below the new writer's log start, and by
default it jumped to the end: 496 of 496 records skipped.

## Cause

A copy passes a gap at once, but the commits that came before the deletion wait until it has copied the whole backlog. A promotion only lowered offsets.

## Fix

The cut reports each log's start. Where the history has a gap, that start is stored with the cuts, and the link's groups are raised to it.

It is not done for a partition that is cut late, after an `early-deletion`, for a group outside the link, or if the history does not answer within 2 s. None of those was staged.

## Test

The case `offset_below_a_gap`.

## Cost

A failover waits up to 2 s for the history. A group that was out of range on the writer too starts at the log's start there.
