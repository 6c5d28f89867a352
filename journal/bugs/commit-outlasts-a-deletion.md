# A restored topic lacks its part of a commit that outlasted the deletion

IDs: 0.5.0 K9
State: open
Found by: the model that made [topics leave at a recovery point](../topics-enter-and-leave.md)

## How it shows

A transaction stays open for over 5 s while one of its topics is deleted, and then commits. `restore-topic` names it and needs `--accept-partial`, and then aborts it in that topic alone.

## Cause

The coordinator drops the markers of a deleted topic, so none reaches a kept copy.

## Fix

[A cut at the restore](restored-topic-is-torn.md) was built and undone. Refusing the deletion meanwhile would let one forgotten transaction block it for up to 15 minutes, which stock Kafka does not. Sending the marker on to the writer's kept copy has not been tried.

## Test

`cases/links/commit_outlasts_a_deletion.py`, an expected failure.
