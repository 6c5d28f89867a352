# An old writer's own share group skipped records after its rejoin

IDs: none
State: fixed
Found by: a model reading the code of share groups

## How it showed

A share group only ever read west. It acknowledged two records that a failover then lost. After the rejoin it never got the two new records at those offsets.

## Cause

A rejoin lowered the offsets of the cluster's own consumer groups to the cuts, but not the state of its share groups.

## Fix

It now sets those back too, if they are that cluster's own or in no link (`ShareGroups.lowerOwn`). The others get their state from the next flip.

## Test

`cases/groups/own_share_group_through_losses.py`, which failed for this before the fix.

## Cost

Their members join again, and get again what they had acknowledged beyond their start offsets. On a cluster that has such a group, the rejoin waits for its share coordinator.
