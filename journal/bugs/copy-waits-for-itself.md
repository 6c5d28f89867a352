# A copy waits five minutes for its own progress

IDs: logs-7
State: fixed
Found by: a model testing logs

## How it showed

The writer lost a tail and then deleted records. The copy, and every group's offsets, stood still for 311 s.

## Cause

The copy could be emptied only once the writer's start was safe, and that waited for this copy to be level. The driver guessed from offsets which copies are overtaken.

## Fix

A copy that waits to be emptied reports that nothing has arrived (`Extent.stranded`). A driver of 0.3.0 reads that rightly too.

## Test

The case `writer_loses_tails` fails on 0.3.0. The first script caught up in 5 s. The log simulation still has no waiting starts.

## Cost

None known.
