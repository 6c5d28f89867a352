# Offsets stayed past a cut that another link, or no failover, had made

IDs: clients-5, K26
State: fixed
Found by: a model testing consumers and groups

## How it showed

A group's offset on another link's topic came back past the cut at the failback, and it skipped 300 records. After `link delete` during a first copy, a group skipped 2,856.

## Cause

Offsets were lowered by the group's link, and only at a promotion.

## Fix

Whoever cuts a log lowers every stored offset on it: a promotion, a rejoin, and the release of a copy, which has a new step for it. That step also aborts the offsets that a deleted link's transactions left open, as in the refused work; no test covers this part.

## Test

`cases/groups/groups_across_links.py` and `own_groups.py`.

## Cost

Deleting a link, or dropping a topic from it, waits for every group coordinator of the standby.
