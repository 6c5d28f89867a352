# A short offsets shadow opens, and pipelines repeat results

IDs: core-3
State: open
Found by: a model testing logs and transactions

## How it showed

The standby lost power, and the writer died before it was back. 19 of 60 inputs got two committed results, and nothing said so.

## Cause

Only the link's own partitions stay closed when they are short of the point. And the shadow's older offset won over a newer one that the coordinator still had.

## Fix

The newer offset now wins, and the broker logs the shortfall. Where both logs lost the tail, the offset is on no disk of the standby.
Holding those groups until an operator sets their offsets was not built. The reader cannot yet tell this from a late high watermark, or from a tail that the writer itself dropped, and a wrong hold would stop sound pipelines.

## Test

`cases/groups/short_offsets_shadow.py` checks the first, and is expected to fail on the rest.
