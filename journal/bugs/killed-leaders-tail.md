# An acknowledged record was in no report and no quarantine

IDs: none
State: fixed
Found by: a model testing 0.3.1

## How it showed

An `acks=1` record that the old writer took just before it was killed was on one of its disks. After the rejoin it was nowhere, and `lost` said complete.

## Cause

A follower was elected at the restart, and Kafka truncated the old leader before the rejoin looked.

## Fix

A restarted writer's replica keeps such batches in a file, and the rejoin puts them in quarantine. See [the options](../complete-only-on-proof.md#a-killed-leaders-tail).

## Test

`cases/replay/unreplicated_tail.py`, and `start_during_the_rejoin.py` beside it.

## Cost

Over 32 MiB in one partition is not kept, and makes `lost` incomplete.
