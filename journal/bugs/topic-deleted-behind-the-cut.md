# A replay wrote half of each transaction after the old writer had deleted one of its topics

IDs: op5-5, bbook5-2
State: fixed
Found by: a model testing the operator's tools

## How it showed

Behind a cut line, a version 1 producer committed payments to two topics, and one was deleted. After the failover a replay wrote the other's halves, with exit status 0, and `lost` said complete.

## Cause

Nothing noted that the old writer lacked a topic which the failover had kept. It showed only if the new, empty copy was shorter than the cut.

## Fix

Before it copies any topic, the rejoin puts those in the history as `missing` (`Orphans.noteMissing`). `lost` is then incomplete, and a replay treats them as partitions with deleted records.

A model testing the fix found that it misses a topic which the new writer never got, or has deleted too.  Only the coordinator's list of partitions still names
such a topic, and under transaction version 1 it does not say whether a lost transaction wrote it, or one from long before.
So the writer now notes each deletion that its standby had not caught up with (`EarlyDeletions`), until a failover would keep all that came before it. The rejoin adds those to `missing`.

## Test

`cases/replay/topics_around_a_rejoin.py`. `deleted_on_both.py` is beside it.

## Cost

That holds even if nothing was written to the topic beyond its cut.
