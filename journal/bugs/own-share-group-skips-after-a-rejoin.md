# An old writer's own share group skipped records after its rejoin

IDs: shares-1 and shares-2, in a form of the fix
State: fixed
Found by: a model reading the code of share groups

## How it showed

A share group only ever read west. It acknowledged two records that a failover then lost. After the rejoin it never got the two new records at those offsets.

## Cause

A rejoin lowered the offsets of the cluster's own consumer groups to the cuts, but not the state of its share groups.

## Fix

It now sets those back too, if they are that cluster's own or in no link (`ShareGroups.lowerOwn`). The others get their state from the next flip.

A model testing that kept the members running. They got nothing until the log had grown past the lost records, since the leader still had the old state.
Now every broker is told to forget it, and none reads a share group's state before that log is truncated.

That reset also dropped what a group had acknowledged beyond its start offset. Kafka moves that offset late, so each group got its last batch again, even in a topic that lost nothing (shares-2).
Now the part of that state which lies below the cut is written back. Sparing such partitions was rejected by reading: only the reset fences an acknowledgement of lost records that is still on its way.

## Test

`cases/groups/own_share_group_through_losses.py`, which failed for each of these before its fix. `ShareGroupsTest` has the leader's wait for the truncation.

## Cost

Their members join again, and get again what they had yet to acknowledge. On a cluster that has such a group, the rejoin waits for its share coordinator.
