# A rejoin from a backup turned a lossless failover into a reported loss

IDs: ops-4
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

A topic's start had passed the backup's end. `history` said that the new writer had lost acknowledged records, `lost` counted a deleted topic's 50 records, and a replay wrote them back.

## Cause

Any saved range that began below its cut was taken as proof of [a loss below the cut](lost-below-the-cut.md).

## Fix

The new writer now withdraws its verdict itself. So the rejoin notes that loss only if the writer's log shows it, or the verdict no longer stands. Going by the log's start alone would hide a true loss once retention had passed it. With a new writer of release 0.5.0 the old rule stays.

## Cost

One more call for each such range.

## Test

`replay/backup_after_a_lossless_failover.py`.

## Left

After a lossy failover, a topic that only the backup has cannot be told from one that never crossed. By reading, `lost` counts its records, and calls its list incomplete.
