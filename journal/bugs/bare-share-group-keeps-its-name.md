# An unused share group on the old writer kept a consumer group from crossing

IDs: a lead after libs-3
State: fixed
Found by: a model testing applications, by reading

## How it showed

A share group had subscribed to a topic that did not exist. After a switchover a consumer group took its name, and its commit never reached the old writer.

## Cause

A standby drops a share group only when the writer deletes its start offsets, and this one had none.

## Fix

A share group with no member and no partition gives way to a consumer group's offsets. One with partitions may be the standby's own, so it stays, and `check` fails with `group_live_on_standby`.

## Test

`cases/groups/share_group_missing_after_a_flip.py`.

## Cost

None.
