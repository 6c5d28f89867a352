# A transaction's first write slips into a topic that is being deleted

State: fixed
Found by: a whole run of the suite, at 99cadfd2

## How it showed

`restore-topic` refused a kept copy without `--accept-partial`. Both of its partitions had the same 90 commits, whole. One also ended with a record that had no marker.

## Cause

The fence looked up a closed topic's ID by its name, in the metadata. A broker applies the deletion there a moment before it stops the partition. In between the topic had no ID and so no hold,
and a producer's retry was appended and copied.

A wrong guess: that the ends were read before an admitted write had been appended. Closing a topic already waits for those.

## Fix

The hold goes by the partition's own topic ID. A second reader found the same gap where one topic of the request had an error, since that lifted every hold. They are now lifted only if nothing was deleted.

## Test

`FenceTest.aDeletedTopicStaysClosedWhileItsLogOutlivesItsMetadata`, which fails without the fix. `cases/links/deleted_at_a_point.py` is as strict again as it was written.
