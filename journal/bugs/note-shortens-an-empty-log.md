# A clean election takes an empty log back

IDs: logs-2
State: fixed
Found by: a model testing logs and replicas

## How it showed

A replica missed a switchover, caught up with a log whose records were all deleted, and was elected cleanly. The end went from 200 to 100, and a group skipped 100 records.

## Cause

A note is skipped by a replica whose last record has a later epoch. An empty log has no last record, and the note stayed until all of its partitions were in sync.

## Fix

A note takes only records: a cleanly elected empty log is left alone. An empty log's last known epoch also counts, and a partition leaves its note once it is in sync.

## Test

The case `stale_note_empty_log` fails on 0.3.0. `clean-election-keeps-end` fails at seed 3 of the log simulation without the fix.

## Cost

A note is written again as its partitions catch up, every 5 s at most.
