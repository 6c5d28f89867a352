# After a lossy failover, `restore-topic` brought back half of an undone commit unasked

IDs: audit-3, shelf2-1
State: fixed
Found by: a model checking clients' records against the promises

## How it showed

A lagging standby had set a topic aside, with commits beyond its recovery point. A lossy failover undid those in the other topics. The restore needed no flag, and had the debits without their credits.

## Cause

`PartialCommits` asked only whether a commit was whole within the one topic, which it always is in a single partition.

## Fix

Every commit beyond the copy's marks needs `--accept-partial`, and is listed, if the other topics may have been cut.

At first the link's cuts were the only sign of that. A model testing the fix deleted the link, and then got the debits unasked. A further flip does the same.

Now the copy has the link and generation in which it was set aside. It is trusted only while that generation lasts, or if the report of the flip that ended it says lossless. Without the link, or without that report, it is not.
That also covers a link's deletion on its standby, which cuts the other topics at the recovery point with no failover at all.

Marking the copy at the failover was the first idea. It was rejected by reading: the mark is in a topic and the failover in the metadata, so a quick deletion could come between them.

A copy that 0.5.1 set aside has no generation. Any lossy failover in its link's history counts for it.

## Test

`by-hand/restored_offsets_after_a_loss.py` tries the restore after the failover, after two more flips, and after the link's deletion.

## Left

By reading, `link alter` cuts the topics that leave a link in the same way, and a copy that was kept before is still trusted.

## Cost

The marks are those at the deletion. If the point caught up before the failover, whole commits are listed too. So they are after any deletion of the link.
