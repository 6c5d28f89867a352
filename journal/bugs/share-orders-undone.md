# An operator's change of a share group did not stand after a failover

IDs: none; a lead from reading
State: fixed
Found by: a model reading the code of share groups

## How it showed

A `latest` share group's offsets were deleted just after a failover. Its next member began at the old start, and not at the end.

## Cause

For five minutes a returning group is led back wherever Kafka has no start offset, and nothing told a deleted one from one that had not crossed.
By reading, a reset could also come before the start offsets that crossed were put in force, which then replaced it.

## Fix

A reset or deletion waits until those are in force. A deletion also drops that topic's old start (`ShareChanges`).

For five minutes from its return the group still began there no later than the cut, and not at the end. Ending that for the whole group was tried and undone:
it then skipped 100 of 100 records in another topic that it had taken up unheard (blink3-2, found by a model testing the fix).
Now the deletion leaves a note for that topic alone (`Note.Kind.CLEARED`).

## Test

`cases/groups/share_start_not_crossed.py`.

## Cost

One record for each topic of such a deletion.
