# The standby cannot take a batch larger than a lowered segment size

IDs: K83
State: fixed
Found by: a model testing topic settings

## How it showed

The partition stalled for good, and every group's offsets with it.

## Cause

Kafka refuses any append above `segment.bytes`, also a follower's.

## Fix

For such an append a linked replica's log gets a larger size (`SegmentRoom`), on leaders and followers.

## Test

The case `segment_size_lowered` copies 0 of 11 records on 0.3.0.

## Cost

None known.
