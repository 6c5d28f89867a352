# With `never`, one burst stopped a partition, and resends filled its log

State: fixed
IDs: stress-3
Found by: a model testing overload

## How it showed

A default librdkafka producer sent 100 MB over 1 MB/s. 25 MB were acknowledged, and the log grew to 351.

## Cause

Up to 64 requests of a connection were appended, whatever their bytes. They timed out, and each resend was appended behind them.

## Fix

[Writes wait before their append](../pushing-back.md).

## Test

`cases/logs/slow_is_not_lost.py` and `PushbackTest`.

## Cost

Measured, once: 100 MB over 1 MB/s took 108 s, where b2c90192 acknowledged 25 MB and then nothing. So the line's rate is the only cost there.
[The other prices](../pushing-back.md#the-prices) of holding writes back are by reading, and its CPU was not measured.
