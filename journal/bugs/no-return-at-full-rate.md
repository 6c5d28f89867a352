# At the full rate a degraded link does not return

State: open
Found by: a model running [drills at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

Four times the link stayed degraded for the minute or more that it was given. A few hot partitions were 5 to 59 s behind, and all others kept up. Once `--degrade-after 5s` had it level in 8 s; twice it did not help.
At 1,200 MB/s it returned by itself in 25 s.

## Cause

Not traced. The records had not arrived, so it is the stream and not the standby's followers. Reasoned: a backlog has one connection, whose packets were being lost.
A return needs all 48 brokers to have no late log at one moment, but each brakes alone, by the sum of its logs, and then rests for a minute.

## Fix

None yet. With `--degrade-after 10s` from the start, the one run never degraded. Try judging the brake by the worst log, and keeping it on until the link has returned.

## Test

None. `logs/slowed_until_level.py` has one partition, and returns.
