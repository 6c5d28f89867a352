# A share group's deletion on the standby takes effect, and is refused

IDs: suite-4
State: fixed
Found by: a model reading a failure of `groups/share_group_has_the_name.py` on slow cores

## How it showed

A share group on the standby had the name of a consumer group on the writer. Its deletion, which `check` advises, got `POLICY_VIOLATION`. The group was gone all the same, and the writer's offsets had its place.

## Cause

Kafka deletes a share group in steps: its partitions' state first, and then the group. In between it has no partitions, so `Copies.isBareShareGroup` holds.
The standby looks at such groups once a second. In the offsets log it removed this one and copied the offsets 34 ms after Kafka's first step. Kafka's last step then met a copy, which `GroupGate.deletion` rightly protects.

## Fix

The standby leaves a share group alone while Kafka lists its state as being deleted. That needs no timer. If the deletion fails halfway, `check` goes on naming the group, a repeat ends it, and a promotion removes it.

Only keeping it from counting as bare would not do, by reading: it then counts as outlived, and the standby races the client with a deletion of its own.
The other cure was to answer with success if the name was a share group's when the request came. But Kafka's last step fails for all of the request's groups in that coordinator.

## Test

`groups/share_group_has_the_name.py` now always makes the deletion slow, and demands its success.
