# Tests that were eased after they failed

IDs: K58, K59, K63
State: fixed
Found by: a model testing release 0.3.0 by reading its tests

## How it showed

`AcknowledgedWrites` awaited each send before its commit. `RunningClientsIT` did not bound what kafkajs and kafka-python read again. `LargeCutIT` and `ReconciliationIT` ignored exit statuses, and `OperationsIT` aborted a transaction itself.

## Cause

Each had failed once, and was changed on an inferred cause.

## Fix

Each has its check back. 35,250 commits on stock Kafka showed no commit that overtook its record, so the send is not awaited. Repeated reads are bounded by the last stored commit. The other allowances for those two libraries stay, on [their controls on stock Kafka](../aborting-after-a-failover.md).

## Test

Those tests.

## Cost

If the race in Kafka's producer is real after all, `LossIT` can hang on rare occasions.
