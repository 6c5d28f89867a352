# A deposed writer kept writes unanswered for 30 s

IDs: apps-5
State: fixed
Found by: a model testing clients and connectors

## How it showed

Just after one of its brokers died, the writer was deposed. Half of 60 producers waited 30 s for one send.

## Cause

Only writes that waited for the standby were refused at the deposal. One that still waited for its own replicas was left, and nothing woke it later.

## Fix

`BoundedWatermarks.holdsInVain` is true of every waiting write once the writer is replaced. That would have widened [the final refusal of stored records](refused-write-is-stored.md), so that was mended first.

**Cost:** each look at a waiting write now also finds its link.

## Test

`cases/clients/deposed_writer_keeps_a_write.py`, which fails on 0.5.0. In the finder's script the longest send now took 6.9 s.
