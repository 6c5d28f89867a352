# A transaction's first write slips into a topic that is being deleted

State: open
Found by: a whole run of the suite, at 99cadfd2

## How it showed

`restore-topic` refused a kept copy without `--accept-partial`. Both of its partitions had the same 90 commits, whole. One also ended with a record that had no marker.

## Cause

The writer kept no copy of its own, so it had seen no open transaction. Probably the write had passed the fence before the topic closed, and was appended after `LeavingCalls#hold` had read the ends, which it does without the log's lock. Not staged.

## Fix

None yet. Wait out the appends that are under way before reading the ends, as a cut does.

## Test

`cases/links/deleted_at_a_point.py` may now fail in this one way. It then restores with the flag, and still fails the build unless every commit is whole. That path has not run, and no second reader has checked the change.
