# Linking a topic again made the stale copy its source

IDs: regions-4
State: fixed
Found by: a model testing restores and link changes

## How it showed

A topic left the link, the rest was switched over, and the topic was put back. The cluster that had been writing it was cut from 30,001 records to 4,410, with no warning.

## Cause

A link's checks compared topic IDs, and never the logs.

## Fix

`OwnRecords` compares the lineages of each topic that a link would gain and both clusters have. Data beyond the shared part refuses `link create` and `link alter`, by name and offsets. Trailing aborts do not count, since a released copy ends in its own aborts. `--discard-differences` is the way on.

What lineages cannot compare is [refused too](relink-over-unproven-records.md).

## Test

`cases/links/stale_source.py`, which fails on 0.3.0.

## Cost

A script that links an old writer with a suffix, or a cluster in mid-upgrade that has the topics, needs the flag.
