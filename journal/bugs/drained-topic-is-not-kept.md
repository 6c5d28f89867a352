# A deleted topic without records was not kept

IDs: admin-4, in part
State: fixed on the standby
Found by: a model testing the operator's tools

## How it showed

A topic's 50 records were deleted, and then the topic. Neither cluster listed it, so its settings, end and groups' offsets were gone.

## Cause

Any empty copy was dropped.

## Fix

The standby drops only a copy whose recovery point is at 0 in every partition. A writer still keeps no empty copy of its own.

## Test

`links/kept_copies_have_their_offsets.py`, which failed before.

## Cost

Such a topic's partitions stay on the standby for 7 days.
