# A closed partition held up a whole share group

IDs: cli-7
State: fixed
Found by: a model testing clients and connectors

## How it showed

A share consumer read two partitions. One had no leader on the standby at a failover, and stayed closed. In 2 of 2 runs the consumer got nothing from the open partition for 90 s, and went on only once the other had opened.
With nothing closed it read within 2 s. Nothing was seen to be lost.

## Cause

`ShareGroups.install` waited for the cut of each of the group's offsets, and the group's heartbeats and fetches waited for it.
[The same fault](closed-partition-holds-group.md) had been fixed for consumer groups only.

## Fix

Kafka is given no start offset for a closed partition. The one that crossed becomes [a noted start](share-start-not-crossed.md), which the leader holds to the cut once it opens.
Installing it later was dropped by reasoning: Kafka resets only an empty group, so each opening would dismiss every member.

## Test

`cases/groups/share_group_and_closed_partition.py`, which also opens the partition and looks for skipped records.

## Cost

A late cut does not add a share group to `rewound_groups`. While any node runs 0.3.0, the group still waits.
