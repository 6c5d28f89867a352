# The standby's own groups lost their offsets

IDs: clients-6, clients-9
State: fixed
Found by: a model testing consumers and groups

## How it showed

After a switchover and back, such a group went back to its old offset at each restart. When the link was made again, its offsets were deleted.

## Cause

Only a mark said that a group was the standby's own. A promotion removed it, and it went with its link.

## Fix

The mark stays through flips. The other cluster notes the group as a guest until someone commits in it there. A first copy under new patterns marks what the writer lacks, and deletes nothing.

## Test

`cases/groups/own_groups.py`.

## Cost

An earlier link's stale copies stay until they expire.
