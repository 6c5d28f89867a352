# A new copy took the gaps of a later compaction, and counted as whole

IDs: logs5-1
State: fixed
Found by: a model testing long outages, through a rare failure of `LongOutageIT`

## How it showed

An empty offsets shadow was aligned just before the line was cut, and its connection outlived the cut. The writer stopped waiting and compacted. Once the line was back, the standby deleted all groups.
In the simulation, a failover opens a compacted topic that lacks a key.

## Cause

A copy from nothing accepts any gap below where its source ended, and is whole there. That holds only while the writer's compaction waits. The guard was half an hour between two answers to fetches.
But one old answer that was still on its way reset it, fetches do not make the writer wait, and tests shorten the wait to seconds.

## Fix

The standby times the writer's wait as a lease (`CleaningHold`), from the requests that begin and prolong it. Once that has lapsed, a gap causes an alignment.
If that alignment does not make the writer wait again, any further gap causes a new copy.

The first attempt asked about the lapse before it noted a gap as new. After a standby leader's restart, a copy then stood still at a gap of a source with no cleaner checkpoint (blog5-1, and seed 5103833, now in the test).

## Test

The scene `ANSWER_A_COPY_LATE` of `LogSimulationTest`, which failed before the fix, and `CleaningHoldTest`. The deletion of the groups was not staged again.

## Cost

A compacted partition's first copy can start again after an outage of 54 minutes, though the writer has not compacted.
