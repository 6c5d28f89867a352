# With the writer dead, a rehearsal lacked commits that a failover keeps

IDs: admin-2
State: fixed
Found by: a model testing the operator's tools

## How it showed

The report said lossless, and the clone lacked 2 of 203 confirmed transactions and had offset 296 for 300. The failover had them all.

## Cause

A clone was cut at a recovery point, as a lossy failover is, and only a live writer gives a new one.

## Fix

If the link is protected and the writer is silent, the clone keeps every log and offset to its end. The driver asks the coordinators about each transaction without a marker, by the promotion's own search (`ForeseeOutcomes`),
and the clone gets a commit or an abort marker accordingly. Cutting at the ends without that would tear the commits whose markers had reached only some partitions.

Logs show one moment only if all stand still. So each broker compares its ends before and after, and the rehearsal is refused if one has moved.

A live writer whose point does not come within 10 s, and a standby that is half upgraded, still give a clone at the last point. The report then says so under `left_out`.

## Test

`platform/rehearsal_without_the_writer.py`.

## Cost

One more status, and one round among the coordinators. With the writer silent, the rehearsal needs every coordinator.
