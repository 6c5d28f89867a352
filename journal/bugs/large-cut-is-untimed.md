# A failover during a long catch-up may take over 60 s

IDs: K37
State: open
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

It has not been seen since [large cuts stopped waiting](../large-cuts.md) for the quarantine.

## Cause

A partition opens only when what it drops is safe. If the cut has been moving through full segments, up to one segment is copied on the broker first. With too few replicas to hold the
range, it is stored at about 100 MB/s. Such a partition is listed under `pending`, holds up no other, and opens by itself.

## Fix

None. Opening first would put the only copy of acknowledged records at risk. A smaller `segment.bytes` bounds the first case.

## Test

None fits the suite: it takes at least 6 GB beyond the recovery point, and the verdict would be the speed of the machine's disk. `LargeCutIT` checks that a large cut does not wait for the quarantine.
