# Just after a flip, a share group does not exist

IDs: libs-3
State: fixed
Found by: a model testing clients and connectors

## How it showed

For under a second after a switchover, a list lacked the group, and its description failed with `GroupIdNotFoundException`.

## Cause

By reading: the new writer makes a share group only after it has opened. `ShareChanges` holds deletions and reads of offsets until then, but not lists or descriptions.

## Fix

The settlement makes the empty group. Holding lists instead would have failed them all for as long as one group's start offsets could not be stored.

## Test

`cases/groups/share_group_missing_after_a_flip.py`. It cannot force the moment: without the fix, 4 of 2,872 answers denied the group.

## Cost

One record for each share group in the pause.
