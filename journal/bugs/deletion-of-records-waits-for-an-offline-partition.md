# One offline partition makes `DeleteRecords` on a healthy topic time out

IDs: core-3
State: fixed
Found by: a model testing the core

## How it showed

A broker with the only replica of one topic was stopped. Deleting records of another topic failed after 63 s, although the writer had deleted them.

## Cause

The answer waited for the copy's start to move. That waits for the recovery point, since a lossy failover may need the records again, and the point waits for every partition.

## Fix

After 3 s the standby stores the start instead (`ConfirmedStarts`), and a flip that loses nothing takes it as it cuts. The note has the epoch of the record before the start, and the last accepted restore, so it never applies to another history.
Degrading the link would also have ended the wait, but Kafka Streams deletes records every 30 s.

## Cost

One small note in the standby's metadata for each such partition, until the next flip. A standby on 0.5.0 still lets the request time out.

## Test

`cases/links/offline_partitions_elsewhere.py`.
