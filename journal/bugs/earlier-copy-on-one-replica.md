# A partition that is being copied again can stay closed

IDs: K19
State: fixed
Found by: a model testing compaction and unclean elections

## How it showed

The region died while a log was copied again, and the partition stayed closed with its earlier copy gone.

## Cause

Only the leader kept the earlier copy. None was kept if the copy had a suffix, or if its compaction relied on lost records.

## Fix

A suffix is dropped first, so the rest is kept where only the writer had compacted. Before it empties its log the leader asks its in-sync followers to keep theirs. A follower
then empties its log instead of truncating it, since the kept copy shares its files. Each file's name has its size, so a copy that was truncated all the same is not put back.

A copy whose own compaction relied on lost records has no whole state to keep, and rightly stays closed.

## Test

The case `leader_lost_in_recopy`, which was an expected failure before.

## Cost

One more alignment for a copy with a suffix, and a new call. Followers too need disk space for the old copy.
