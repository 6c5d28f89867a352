# A broker that misses a topic's deletion and its restore empties the restored partitions

IDs: tools-3
State: fixed
Found by: a model testing the operator's tools

## How it showed

A standby's broker was stopped while a topic was deleted and restored. It stayed an eligible leader, started first, and led with empty logs. The whole replicas followed it, and 40 of 60 records were gone.

## Cause

A broker looked for the new name of its files only one step on, and the restored topic's ID is two steps away.

## Fix

It follows the IDs for up to six steps, which is three deletions and restores of one topic in one absence. Each step has four choices, so the search needs a bound.

## Test

`cases/links/replica_misses_two_renames.py`.

## More than six steps

The search for a replica's topic grows fourfold with each step, and so stopped after three deletions and restores. A restore now leaves a small note of the ID that it gave, and the search begins anew from each. The notes stay for good.
`SuccessorsTest` follows twenty, and shows that the fourth is not found without the notes. It was not staged on processes.
