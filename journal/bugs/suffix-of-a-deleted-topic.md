# The lost records of a topic that the new writer deleted were reported nowhere

IDs: regions-8
State: fixed
Found by: a model testing lost and restored regions

## How it showed

The rejoin reported 0 of 30 lost records, `lost` said "0 gone", and `restore-topic` later brought all 30 back.

## Cause

The copy was set aside as deleted without a look at the cut. Alignment, which finds suffixes, needs a source.

## Fix

The writer's catalog carries the cuts of the topics that it has deleted. `DeletedSuffixes` quarantines and truncates beyond them before the copy is set aside
or dropped. `lost` calls those records doubtful, since their retries may have gone with the topic.

## Test

`cases/replay/topics_around_a_rejoin.py`.

## Cost

A new call and a new field of the catalog. While either cluster still has a node of 0.3.0, the copy is set aside whole, as before.
