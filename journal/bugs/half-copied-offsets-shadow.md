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

## The same on an old writer

Staged later, from [a lead](groups-leads.md): after a switchover the old writer was cut off until the new one had compacted its offsets, and was failed over to while it copied them. A group then had no offset.

There were two causes. A rejoining cluster was taken to have no earlier copy, though after a switchover its own offsets are one. Mending only that did not pass the test: the reader had found the shadow whole while it was still empty, and never judged again.
Now each gap ends that judgement. `LongOutageIT` has the case.

An old writer now keeps a group that the new one has deleted until it has a recovery point.
