# `lost` missed a short log, and took a grown topic for a power failure

IDs: accounts-8, accounts-9, K79
State: fixed
Found by: a model testing `lost`, reports and replay

## How it showed

An old writer from a backup gave "complete, 0 gone" with 100 payments gone. A partition added during the outage made `lost` incomplete for good, and stopped every
version 1 replay. Records that the old writer had deleted beyond the cut showed only through that false alarm.

## Cause

Only logs that needed no change were compared with their cuts, and among them those that the rejoin had just made anew.

## Fix

`OldWriters` compares each log before anything changes it, and leaves out those that this rejoin has changed. A short log or a restored cluster is recorded as `unsynced`,
and a log that starts beyond its cut as `expired`. `lost` gives each its own reason, and the second stops only [the transactions of producers that wrote there](half-of-an-expired-transaction.md). Records whose segment is gone cannot be had. If it is still there they are saved and listed, and `lost` is incomplete all the same.

## Test

`cases/replay/old_writers_logs.py`.

## Cost

A new kind of event.
