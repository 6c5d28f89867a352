# A replay wrote a record and its retry, after an unclean election and a failover

IDs: logs3-1
State: fixed
Found by: a model reading the replay's code

## How it showed

The writer lost 20 payments with its power, and the standby quarantined them. The application sent them again, and a failover lost them once more. Both quarantines were replayed with
exit status 0, and all 20 were paid twice.

## Cause

A replay's copy could stand for another lost record of the same content and time only if the two were of different generations. But an election loses records within a generation.

## Fix

It can if they are of different leader epochs (`Lookalikes`).

## Test

`cases/replay/retry_lost_again.py` and `RangeReplayTest`.

## Cost

Two lost records with the same key, value, headers and millisecond, written under two leaders and replayed from two ranges, count as one and its retry. So they did across generations.
