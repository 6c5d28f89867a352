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

The cut reports each log's start. A failover stores it with the cuts, and every offset from before is raised to it where offsets are lowered too (`StoredOffsets`). At first that was done only
where the history had a gap, and not at a late cut.

Left over, and seen only in the code: a Java member that joins while such a partition is still closed gets the offset as it is, since the start is not known yet. A leader can only send it back.

## Test

The cases `offset_below_a_gap` and `closed_partition`.

## Cost

A failover's stored cuts are up to twice as long. A group that was out of range on the writer too starts at the log's start there.
