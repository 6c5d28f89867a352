# `lost` gives the time of a late cut as the failover's

IDs: blog3-2
State: open
Found by: a model testing the fixes of the logs and the replay

## How it showed

A partition stayed closed at a failover and was opened by hand. `failover_ms` then moved by 34 s, to after a write that the new writer had acknowledged. The window's other bounds stood.

## Cause

By reading, a late cut stores the failover's report again, and `Logbook.report` stamps its event anew.

## Fix

None was tried. The first stamp must be stored with the report.

## Test

`by-hand/time_of_a_late_cut.py` is expected to fail.
