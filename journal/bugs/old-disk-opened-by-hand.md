# An old disk that the operator opens keeps part of its dropped suffix

IDs: none
State: open
Found by: a model following a tester's lead, a rejoin that had not ended after 200 s

## How it showed

A standby's logs came back as they were before its rejoin, and the writer died. They rightly stayed closed. Opened with `unclean.leader.election.enable=true`, one served 22 records of the
suffix again. The other ended in a gap, and the next rejoin then waited until a record was written to it.

A rejoin that waits while the partition is still closed is no bug: the cut is not known yet, and `status` names the partition and the remedy.

## Cause

`Cutter.keepBelow` cuts such a log at its mark's offset. That is the suffix's start only if the writer has added nothing since, and may lie inside a batch.

## Fix

None was tried. The rejoin's quarantine entry has the suffix's start, unless it was purged. It must not be used for a copy that went to quarantine whole and was copied again.

## Test

`cases/flips/old_disk_opened_by_hand.py` is expected to fail.
