# A group that two links matched had its commits overwritten

IDs: clients-1
State: fixed
Found by: a model testing consumers and groups

## How it showed

With one link switched over, the writer served 120, 230, 250 and so on in turn, after a commit of 300.

## Cause

Only the gate knew that the first link by name has the group. Both links copied it, in opposite directions.

## Fix

`Links.ofGroup` is the one rule, for the coordinators, following listeners, group settings and ACLs that name the group. `link create` and `link alter`
list the groups of each link that sorts later, and refuse to take one. A group whose coordinator is offline, or that begins during the command, is not seen.

## Test

`cases/groups/groups_across_links.py`; `AccessPlanTest` for settings.

## Cost

A group that used the listener of the link which does not have it must move to the other's. In mid-upgrade, a link that sorts before another cannot be made or have its groups changed.
