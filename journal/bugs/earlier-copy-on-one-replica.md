# A partition that is being copied again can stay closed

IDs: K19
State: open
Found by: a model testing compaction and unclean elections

## How it showed

The region died while a log was copied again, and the partition stayed closed with its earlier copy gone.

## Cause

Only the leader keeps the earlier copy. None was kept if the copy had a suffix, or if its compaction relied on lost records.

## Fix

In part. A suffix is now dropped first, so the rest is kept where only the writer had compacted. A copy whose own compaction relied on lost records has no whole state to keep.
Keeping it on followers was not built: they learn of the emptying only as they truncate.

## Test

The case `leader_lost_in_recopy` is expected to fail.

## Cost

One more alignment for such a copy.
