# A migration from a tiered source copied nothing, and named no problem

IDs: 0.5.0 field-5
State: fixed
Found by: a model testing migrations

## How it showed

Kafka 3.7 had a remote store that took 250 ms to begin a read. After 60 s the copy had 0 of 4,000 records.

## Cause

That Kafka cancels a remote read when the fetch's wait of 200 ms ends. The empty answer passed for one that other partitions had filled.

## Fix

The wait doubles after each such answer, up to 12.8 s, until the lane is level. A copy that gets nothing even then is named.

## Test

`cases/migration/slow_remote_tier.py`, on Kafka 3.9, whose own limit stands in for the fetch's.
