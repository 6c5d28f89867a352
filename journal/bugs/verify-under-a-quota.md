# `verify` called equal logs different under a quota

IDs: none
State: fixed
Found by: a model testing 0.3.1

## How it showed

With a default `consumer_byte_rate`, it reported differences in logs that were the same.

## Cause

Kafka answers a fetch over the quota with no records and a throttle time. That passed for a copy that stands still.

## Fix

`Side.fetch` waits the throttle out and asks again. `lost` and a replay read through it too. If nothing is served for five minutes the command refuses, and names the quota.

## Test

`cases/replay/verify_under_quota.py`.

## Cost

None.
