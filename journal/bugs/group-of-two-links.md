# A group that two links matched had its commits overwritten

IDs: clients-1
State: fixed
Found by: a model testing consumers and groups

## How it showed

With one link switched over, the writer served 120, 230, 250 and so on in turn, after a commit of 300.

## Cause

Only the gate knew that the first link by name has the group. Both links copied it, in opposite directions.

## Fix

The coordinators ask `LinkView.linkOfGroup` too. A link that is made or altered can still take a group from another, with no guard.

## Test

`cases/groups/groups_across_links.py`.
