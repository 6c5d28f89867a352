# Just after a flip, a share group does not exist

IDs: libs-3
State: open
Found by: a model testing clients and connectors

## How it showed

For under a second after a switchover, a list lacked the group, and its description failed with `GroupIdNotFoundException`.

## Cause

By reading: the new writer makes a share group only after it has opened. `ShareChanges` holds deletions and reads of offsets until then, but not lists or descriptions.

## Fix

Not tried. Make the empty group in the settlement, or hold those two answers as well.

## Test

`cases/groups/share_group_missing_after_a_flip.py`, an expected failure. It is a race.
