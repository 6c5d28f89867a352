# A prompt failback erased a share group's owed start

IDs: cli5-5
State: fixed
Found by: a model testing clients and connectors

## How it showed

A share group began behind a cut line, and its member died on the new writer before it had fetched. After a prompt rejoin and switchover, its successor skipped 100 of 100 records.

## Cause

The old writer's [leftover of that group](deleted-share-group-returns.md) still had members, and so was deleted only after the promotion. Like any deletion, that removed the group's notes, which had just crossed.

## Fix

The deletion of such a leftover removes only the note that asked for it (`GroupGate.forgetIfEmpty`).

## Test

`by-hand/share_start_lost_at_failback.py`.

## Cost

None.
