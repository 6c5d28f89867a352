# After a lossy failover, `restore-topic` brought back half of an undone commit unasked

IDs: audit-3, shelf2-1
State: fixed until the next flip or `link delete`; open after those
Found by: a model checking clients' records against the promises

## How it showed

A lagging standby had set a topic aside, with commits beyond its recovery point. A lossy failover undid those in the other topics. The restore needed no flag, and had the debits without their credits.

## Cause

`PartialCommits` asked only whether a commit was whole within the one topic, which it always is in a single partition.

## Fix

While the cluster writes the generation that a lossy failover began, every commit beyond the copy's marks needs `--accept-partial`, and is listed.

**Left:** the link's cuts are the only sign of the failover. A model testing the fix deleted the link, and then got the debits unasked. By reading, a further flip does the same.
Storing that sign with the kept copy should mend both. It was not tried, for want of time.

## Test

`by-hand/restored_offsets_after_a_loss.py`. With `UNLINK=1` it is the expected failure.

## Cost

The marks are those at the deletion. If the point caught up before the failover, whole commits are listed too.
