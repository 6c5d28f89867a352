# A stalled transaction that held only offsets kept the source fenced until the timeout

IDs: 0.5.0 field-6
State: fixed
Found by: a model testing migrations

## How it showed

A pipeline read a migrated topic, wrote one that stayed, and stopped in mid-transaction. The source refused writes for the whole timeout, and nothing opened.

## Cause

Only transactions in the migrated topics were drained, and the offsets never became stable.

## Fix

`preparing` waits `--transaction-wait` for such transactions, then gives up and names them. So does `comparing`, for one that stalls later. They are not aborted: Kafka shows only their partition of `__consumer_offsets`, which bystanders share.

## Test

`cases/migration/reports_are_true.py`.
