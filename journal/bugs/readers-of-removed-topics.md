# `lost` left out the groups of topics that the rejoin removed

IDs: op5-4
State: fixed
Found by: a model testing the operator's tools

## How it showed

Behind a cut line one topic was made and one grown, and groups processed 20 lost records of each. `lost` said complete, and named neither group.

## Cause

The rejoin removes such topics, and those that the new writer has deleted, before it notes the groups' offsets. Kafka removes a topic's offsets with it.

## Fix

Every coordinator notes the offsets of those topics first (`LostReads.noteBeforeRemoval`), once no node runs 0.3.0.

## Test

`cases/replay/topics_around_a_rejoin.py`.

## Cost

Such a rejoin needs a leader for each partition of the offsets log one step earlier than before.
