# A member that had looked up its offsets was not led back at its dismissal

IDs: cli5-1
State: fixed
Found by: a model testing clients and connectors

## How it showed

A failover kept a `latest` member, which then called `committed()`. Its first commit dismissed it, and it began again at the end: 100 of 100 records were skipped, under both protocols.

## Cause

A leader leads a member back once in each turn, which it knew by the connection and the group's epoch. A dismissal removes the group, so its epochs begin again.

## Fix

The turn also names the link's generation, and the time of the group's return, which such a dismissal notes anew (`Starts.turn`).

## Test

`cases/groups/led_back_only_once.py`.

## Cost

None.
