# Deleting a link left its group to another link, which overwrote its offsets

IDs: a lead after clients-1, 0.5.0 K158
State: fixed
Found by: a model reading the fix of [a group that two links match](group-of-two-links.md), and one that staged it

## How it showed

Two links matched a group, and had different writers. The group's link was paused, and then deleted. Its commit of 300 became 100 on both clusters. With one writer for both links, the commit stood.

## Cause

The group passed to the link that sorts next. Only taking a group was refused, and not letting one go.

## Fix

`link delete` and `link alter` refuse to leave an existing group to a link that this cluster does not write. A deletion that does without the other cluster, as with `--vouch-peer-dead`, is not checked.
Marking such a group as local would not be enough: a copy replaces a local group that the writer has too. So when another link's patterns have changed, and this link's have not, a standby marks each group
whose last commit is later than the writer's (`InheritedOffsets`). Each of its commits stands until the writer has a later one, also through a failover. That compares the two clusters' clocks.

## Test

`cases/groups/groups_across_links.py` and `inherited_group.py`.

## Cost

Exclude those groups from the other link first, or switch it over.
