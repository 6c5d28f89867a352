# A closed partition holds up a whole share group

IDs: cli-7
State: open
Found by: a model testing clients and connectors

## How it showed

A share consumer read two partitions. One had no leader on the standby at a failover, and stayed closed. In 2 of 2 runs the consumer got nothing from the open partition for 90 s, and went on only once the other had opened.
With nothing closed it read within 2 s. Nothing was seen to be lost.

## Cause

Read, not confirmed by a change. `StoredOffsets.clamped` throws while any of a group's offsets awaits its cut. So `ShareGroups.install` never ends, and `awaitsOffsets` refuses each of the group's heartbeats and fetches.
[The same fault](closed-partition-holds-group.md) was fixed for consumer groups only.

## Fix

None has been tried yet, and the tester named none. The cause suggests installing and awaiting start offsets by partition, but Kafka resets only an empty share group.

## Test

`cases/groups/share_group_and_closed_partition.py`, expected to fail.
