# An old disk that the operator opens keeps part of its dropped suffix

IDs: blog-1
State: fixed
Found by: a model following a tester's lead, a rejoin that had not ended after 200 s

## How it showed

A standby's logs came back as they were before its rejoin, and the writer died. They rightly stayed closed. Opened with `unclean.leader.election.enable=true`, one served 22 records of the
suffix again. The other ended in a gap, and the next rejoin then waited until a record was written to it.

A rejoin that waits while the partition is still closed is no bug: the cut is not known yet, and `status` names the partition and the remedy.

## Cause

`Cutter.keepBelow` cuts such a log at its mark's offset. That is the suffix's start only if the writer has added nothing since, and may lie inside a batch.

## Fix

Before a copy drops a suffix, its leader stores where the writer's history leaves that epoch (`DroppedSuffixes`). A short log that is opened by hand is cut there. That is a fact about the writer's
log, so it also holds for a copy that went to quarantine whole and was copied again. No cut falls inside a batch.

The first version applied the note to any short log. After a second election had brought those records back, it cut 510 good records off (blog-1, found by a model testing the fix). A log with a later
epoch is now spared. One whose lost tail reaches back into the records that returned is still cut at their start, and they go to quarantine.

The note first lasted for its generation, so a disk from before an earlier rejoin still brought 22 records back. The driver now folds old notes into eight places at most for each
partition (`PastSuffixes`), which stay as long as the link. It adds the cuts of this cluster's own failovers, and once the truncations in the history, for which 0.3.0 left no note.
A disk that is older than a partition's last seven suffixes is cut at the oldest, and the rest goes to quarantine.

## Test

`cases/flips/old_disk_opened_by_hand.py`, and `DroppedSuffixesTest`. A failover's own cut and the notes taken from the history have only the unit test.

## Cost

One commit in the standby's metadata log for each set of suffixes that is dropped, and one after each flip that changes the folded notes.
Those take about 20 bytes for each partition and failover, up to eight.
