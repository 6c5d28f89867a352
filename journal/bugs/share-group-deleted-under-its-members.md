# A running share group could be deleted just after a lossless flip

IDs: route-1
State: fixed; open for its description
Found by: a model testing clients and connectors

## How it showed

Until its members' next heartbeat, a share group was described as empty, and 30 of 32 were deleted. Once, a member then skipped 498 records.

## Cause

A flip carries no share members, since Kafka sets the state only of an empty group.

## Fix

The promotion notes each member (`ExpectedMembers`). A deletion or a reset is asked to retry until one has joined, all have left, or a session has passed.
Installing the members was rejected by reasoning: dead ones would hold their partitions for a session.

**Left:** the group is still [described as empty](misleading-answers-about-groups.md) meanwhile.

## Test

`cases/groups/share_group_missing_after_a_flip.py`, which failed for this before the fix. The finder's script passed its one run.

## Cost

One note for each member. If all have died, the group cannot be reset or deleted for `group.share.session.timeout.ms`, as on any cluster.
