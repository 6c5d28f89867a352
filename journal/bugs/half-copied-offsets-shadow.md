# A half-copied offsets shadow was taken for whole

IDs: K11
State: fixed
Found by: a model reading the code of groups

## How it showed

By reading only. After a long outage the shadow is copied again. Once that had passed the recovery point, with no gap above it yet, the standby would delete the offsets that were still to come.

## Cause

Only a gap that had been read showed that the writer had compacted past the point.

## Fix

A shadow is whole only once its refill has ended and the reader has reached the end of it.

## Test

`ShadowExtentTest`. It was not staged on real processes: a copy would have to stop between the point and the first gap.
