# A short burst degraded the link while its line was full

State: fixed
IDs: stress-2
Found by: a model testing overload

## How it showed

One producer wrote 60 MB at once over 12 MB/s. The link degraded for "no progress" in 5 runs of 5.

## Cause

Only a receipt counted as progress, and one answer can take a full line over a second.

## Fix

The standby [names the copies that only wait for the line](../pushing-back.md#what-counts-as-progress).

## Test

`cases/logs/slow_is_not_lost.py` and `LatenessTest`.

## Cost

Measured, once: a burst of 60 MB on 12 MB/s is acknowledged in 7.4 s, where b2c90192 degraded and stopped waiting. By reading, receipts have one more field, which is empty unless answers queue.
