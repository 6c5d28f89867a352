# `check` passed while a mirrored share group had members on the standby

IDs: conn-8
State: fixed
Found by: a model testing clients and connectors

## How it showed

The standby's member got the jobs that the writer's had acknowledged, and no problem was named.

## Cause

The standby looked for the group's own name among the writer's, which has only its holder's.

## Fix

It looks for the holder too, if it has served a member of that group on a direct listener in this generation. Counting all members would fail `check` after each switchover, until the moved ones' sessions had ended.

## Test

`cases/groups/standbys_own_share_group.py`. With the fix taken out, its last wait runs out.

## Cost

None.
