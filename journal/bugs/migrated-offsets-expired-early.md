# A migrated offset expired soon after the cut-over

IDs: 0.5.0 field-9
State: fixed
Found by: a model testing migrations

## How it showed

With a retention of 2 minutes, an offset that had not changed was gone 45 s after its group stopped, and the consumer skipped 5 of 5 records.

## Cause

Only changed offsets were committed, and Kafka expires those of a group without members by their commit time.

## Fix

`preparing` commits every offset again, before the source's writes stop.

## Test

`cases/migration/from_an_open_cluster.py` looks for that commit.
