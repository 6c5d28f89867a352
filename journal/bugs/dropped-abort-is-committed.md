# An aborted record became visible after the standby had dropped its abort marker

IDs: seams-1
State: fixed; open if the standby is silent for 10 s after it has followed, on a link that may degrade
Found by: a model testing the seams between this release's fixes

## How it showed

On a link with zero loss, the writer lost power, and a version 1 abort marker in a topic that allows unclean elections. The standby had that marker, and dropped it to follow. The producer's next commit then took the aborted record in, on both clusters.

## Cause

After a loss of power the coordinator's log [proves no outcome](../lost-markers.md#which-transaction-is-it) under version 1, so the writer asks the standby. That noted only the commit markers that it dropped.

## Fix

It notes dropped aborts too (`DroppedMarkers`), from the log's index of aborts, and the writer aborts such a transaction again before its producer may write there.
A note counts only for records of the marker's leader epoch or an earlier one, since a later leader can give the same offset to another transaction.

Without the standby's word the producer goes on after 10 s, as for a commit, and the history has it as `unproven`. `version_1_marker_that_never_crossed.py` is the expected failure for a marker without a note.

## Test

`cases/producers/dropped_abort_marker.py`, which showed the aborted record before the fix.

## Cost

One more question to the standby while such a producer waits.
