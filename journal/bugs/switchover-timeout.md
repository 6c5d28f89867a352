# A switchover's timeout overflowed, or began again at a restart

IDs: flips-4, more-7
State: fixed
Found by: a model testing flips and the one writer

## How it showed

`--timeout 9999999999` fenced the writer for ever. A writer that restarted in the pause handed over 43 s into a timeout of 10 s.

## Cause

The timeout was turned into nanoseconds unchecked, and was counted from when a process first drove the order.

## Fix

An order's timeout is at most a year, also when it is read from disk. Each process counts from when it first saw the order, a driver that started
within the pause reopens at once, and the deadline is tested before each attempt to hand over.

## Test

`cases/flips/switchover_timeouts.py`, each part of which fails on 0.3.0, and `UnattendedTest`.

## Cost

A quick restart of the driver gives up a switchover that might have finished in time.
