# Deleting a link left its group to another link, which overwrote its offsets

IDs: a lead after clients-1
State: fixed
Found by: a model reading the fix of [a group that two links match](group-of-two-links.md), and one that staged it

## How it showed

Two links matched a group, and had different writers. The group's link was paused, and then deleted. Its commit of 300 became 100 on both clusters. With one writer for both links, the commit stood.

## Cause

The group passed to the link that sorts next. Only taking a group was refused, and not letting one go.

## Fix

`link delete` and `link alter` refuse to leave an existing group to a link that this cluster does not write. A deletion that does without the other cluster, as with `--vouch-peer-dead`, is not checked.

## Test

`cases/groups/groups_across_links.py`.

## Cost

Exclude those groups from the other link first, or switch it over.
