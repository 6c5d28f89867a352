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

A reset or deletion waits until those are in force. A deletion also ends what the group is owed (`ShareChanges`).

## Test

`cases/groups/share_start_not_crossed.py`.

## Cost

After such a deletion, the group is no longer led back in a topic that it took up unheard and has not fetched since.
