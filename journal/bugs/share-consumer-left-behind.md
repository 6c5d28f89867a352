# A share consumer kept dialling the stopped old writer

IDs: clients-2
State: fixed
Found by: a model testing consumers and groups

## How it showed

After a switchover and the old writer's shutdown, it read nothing in 90 s.

## Cause

It keeps its leader for as long as that node ID is listed, and the new writer listed silent spares for ten minutes.

## Fix

Silent spares are listed under aliases.

## Test

`cases/groups/share_consumer_left_behind.py`.
