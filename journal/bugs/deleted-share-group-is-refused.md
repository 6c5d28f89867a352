# A share group's deletion on the standby takes effect, and is refused

IDs: suite-4
State: open; no fix was tried, for want of time
Found by: a model reading a failure of `groups/share_group_has_the_name.py` on slow cores

## How it showed

A share group on the standby had the name of a consumer group on the writer. Its deletion, which `check` advises, got `POLICY_VIOLATION`. The group was gone all the same, and the writer's offsets had its place.

## Cause

Kafka deletes a share group in steps: its partitions' state first, and then the group. In between it has no partitions, so `Copies.isBareShareGroup` holds.
The standby looks at such groups once a second. In the offsets log it removed this one and copied the offsets 34 ms after Kafka's first step. Kafka's last step then met a copy, which `GroupGate.deletion` rightly protects.

## Left to try

Leave a share group alone for a while once its state is being deleted. Or answer with success if the name was a share group's when the request came.

## Test

That case with `SLOW_DELETION=1`, which widens the race, is the expected failure. In the suite the case only notes a refusal, and still demands all that follows from the deletion.
