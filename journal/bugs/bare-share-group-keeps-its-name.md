# An unused share group on the old writer kept a consumer group from crossing

IDs: conn-6
State: fixed
Found by: a model testing applications, by reading, and one that staged it

## How it showed

A share group had subscribed to a topic that did not exist. After a switchover a consumer group took its name, and its commit never reached the old writer. A lossless failover then lost it.

## Cause

A standby drops a share group only when the writer deletes its start offsets, and this one had none.

## Fix

A share group with no member gives way to a consumer group's offsets, even if it was the standby's own. One with members, or with state in an unlinked topic, stays, and `check` fails with `group_live_on_standby`.

## Test

`cases/groups/share_group_missing_after_a_flip.py`.

## Cost

None.
