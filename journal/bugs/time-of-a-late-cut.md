# `lost` gives the time of a late cut as the failover's

IDs: blog3-2
State: fixed
Found by: a model testing the fixes of the logs and the replay

## How it showed

A partition stayed closed at a failover and was opened by hand. `failover_ms` then moved by 34 s, to after a write that the new writer had acknowledged. The window's other bounds stood.

## Cause

A late cut stores the failover's report again, and `Logbook.report` stamped its event anew.

## Fix

The first stamp is stored with the report, as `opened`, and a late cut uses it again. A failover that release 0.3.0 made has none, so its first late cut still moves it.

## Test

`ScenarioTest.aLeaderlessPartitionHoldsUpNoOtherAndOpensLaterWithItsCutInTheHistory`, and `by-hand/time_of_a_late_cut.py`.

## Cost

One more small record when a flip leaves partitions closed.
