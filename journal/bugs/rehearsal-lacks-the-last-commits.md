# With the writer dead, a rehearsal lacks commits that a failover keeps

IDs: admin-2
State: open; the report now says so
Found by: a model testing the operator's tools

## How it showed

The report said lossless, and the clone lacked 2 of 203 confirmed transactions and had offset 296 for 300. The failover had them all.

## Cause

A clone is cut at a recovery point, as a lossy failover is, and only a live writer gives a new one.

## Fix

None. If the point does not come in time on a protected link, the report now names those commits under `left_out`.
Cutting at the logs' ends instead would tear the commits whose markers have reached only some partitions. The clone would need a promotion's judgement by the coordinators, which was not attempted.

## Test

`by-hand/rehearsal_without_the_writer.py` requires the report's line, and is then expected to fail.

## Cost

None.
