# Discarded records came back from behind a log's start

IDs: logs3-3
State: fixed
Found by: a model running the log simulation on fresh seeds (4000796)

## How it showed

An old writer had deleted records that the new writer never had, and the rejoin truncated it to its log start. A later failover put that copy back from its files, with the deleted
records before the new writer's. Its epochs then went down, and Kafka's followers gave up on it. Seen only in the simulation.

## Cause

A truncation to the log's start keeps the segment that holds that offset. Nothing had compared what lay before it.

## Fix

An empty copy loses its segments before it fetches (`Aligner.dropDeleted`), as its followers already did.

## Test

`LogSimulationTest` runs that seed, which fails without the fix.

## Cost

None.
