# A lossless failover brings back records that were deleted while the link was degraded

IDs: hist-2
State: fixed
Found by: a model that checked a record of clients' requests against the promises

## How it showed

`DeleteRecords` was confirmed while the link was paused. The copy's leader could not reach the writer, but the link returned to `zero-loss`, and a lossless failover served all 50 deleted records again.

## Cause

Levelling compared only the logs' ends, and took two beats for proof that the starts had followed.

## Fix

The standby's driver notes how far back every copy has the writer's start (`OwedStarts`), and levelling waits until that is later than its own beginning. Starts that keep moving, as under retention, do not hold it up for good.

## Cost

A return to `zero-loss` also waits for the starts that are on their way.

## Test

`cases/links/records_deleted_while_degraded.py`, and `CausesTest` for starts that keep moving.
