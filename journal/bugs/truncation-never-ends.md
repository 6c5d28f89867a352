# A synchronous standby that must truncate levels again before it has

IDs: 0.5.0 K141
State: fixed
Found by: `producers/commit_without_its_marker.py`, in two of six runs. No release had it

## How it showed

After `accept-restore`, with the writer holding its answers, the standby stored `DEGRADED` and `LEVELLING` about 120 times in 60 s and kept its suffix. Once it stored `LEVEL` with the suffix still there.

## Cause

By reading: a truncation's notes are stored by compare-and-set on the link as it was before the standby ended its claim, so that attempt fails. `LEVELLING` followed within 10 ms, so each retry had to end
the claim again. Between attempts the copy was in no doubt.

## Fix

A copy that must drop records stays in doubt until it fetches again, and levelling begins only while no copy is in doubt. The retry thus meets an unchanged `DEGRADED`.

## Test

That case then passed eight times in eight. The four runs whose logs were read each degraded once for the truncation. `SynchronousTest` has the wait, and was not run without it.

## A new leader

The doubt is in the leader's memory, so in release 0.5.0 a new leader had none until its first alignment. A standby now does not end its levelling while a leader has yet to compare its copy.
So it also waits while that copy's source has no leader. `ComparisonsIT` holds the comparison.
