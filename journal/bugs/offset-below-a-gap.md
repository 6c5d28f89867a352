# A group skipped to the end after a failover behind a gap

IDs: hist-1, bgrp-1
State: fixed
Found by: a model testing histories of clients' requests

## How it showed

The writer deleted records that a group had read while the standby was away, and died while the standby caught up. The group's offset lay below the new writer's log start, and by
default it jumped to the end: 496 of 496 records skipped.

## Cause

A copy passes a gap at once, but the commits that came before the deletion wait until it has copied the whole backlog. A promotion only lowered offsets.

## Fix

The cut reports each log's start. A failover stores it with the cuts after a gap or an `early-deletion`, or if the history does not answer. Offsets from before are raised to it where
they are lowered too (`StoredOffsets`), also at a late cut. The last two causes were not staged.

Storing every start was wrong: a group that had been out of range for long then got no exception under `none` (bgrp-1, found by a model testing the fix).

A late cut did not know of an `early-deletion`, since the report has only the gaps. The first cuts now hold a start of 0 for each closed partition then, which the late cut replaces.

A member that joined while such a partition was still closed got the offset as it was, since the start was not known yet. Java and librdkafka both skipped 80 of 80 records.
The leader now remembers who waited at the closed partition, and serves their fetches from its start (`LateStarts`).

## Test

The cases `offset_below_a_gap` and `closed_partition`, and `FindingsTest` for the late cut.

## Cost

A failover waits up to 2 s for the history. Where it raises offsets, a group that was out of range on the writer too starts at the log's start.
