# `check` passed for a standby that was short of its recovery point

IDs: op2-5
State: fixed
Found by: a model testing the operator's tools

## How it showed

The standby lost power, and the writer died before it was back. `check` said that it was ready, and the failover left every partition closed.

## Cause

A short copy was named only if it ended below its source. After a restart with the writer dead, it knows of no source.

## Fix

A copy without a source is judged by its mark alone, as the cut would.

## Test

The case `short_standby`.

## Cost

None.
