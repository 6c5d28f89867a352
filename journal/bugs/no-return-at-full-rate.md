# At the full rate a degraded link does not return

State: open at full size, and mended where one machine shows it
IDs: 0.5.0 K106, 0.5.0 K180
Found by: a model running [drills at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

Four times the link stayed degraded for the minute or more that it was given. A few hot partitions were 5 to 59 s behind, and all others kept up. Once `--degrade-after 5s` had it level in 8 s; twice it did not help.
At 1,200 MB/s it returned by itself in 25 s.

## Cause

Not traced. The records had not arrived, so it is the stream and not the standby's followers. Reasoned: a backlog has one connection, whose packets were being lost.
A return needs all 48 brokers to have no late log at one moment, but each brakes alone, by the sum of its logs, and then rests for a minute.

## Fix

The brake now [stays on until the link returns](../returning-at-full-size.md), and the return asks less. That was [not enough](../returning-at-full-size.md#at-full-size-it-was-not-enough): in the one run since, the link had not returned after 280 s.
With `--degrade-after 10s` from the start, one earlier run never degraded.

Narrow connections show the same on 2 x 3 brokers. [Writes to a log with a backlog now get half of what is copied](../pushing-back.md), so it shrinks under any load. That has not run at full size.

## Test

`logs/slow_is_not_lost.py`, `PushbackTest` and `ManyBrokersTest` show the mended part. One machine cannot run the rest.

## Cost

Measured, once: the hottest of three partitions got 0.2 to 0.5 MB/s of its connection's 1 until the link returned, after 27 s. On b2c90192 it had not returned in 130 s.
[The other prices](../pushing-back.md#the-prices) of holding writes back are by reading, and its CPU was not measured.
