# A restored standby served readers once it heard of a later generation

IDs: none
State: fixed
Found by: the protocol's simulation, at seed 30730 of 40,000

## How it showed

A standby was restored during a switchover, and the old writer took the link back. When the line returned, the standby served readers under its backup's permissions, before they had been copied.

## Cause

The witness [confirms a standby](../metadata-that-may-be-old.md) that has the stamp it expects in this generation. The backup took the new generation from the writer's news. That generation had had no standby, so the stamp expected was 0.

## Fix

The witness's word counts only in the generation that the broker started in. One that has moved on has heard from the writer, and waits for its permissions or for a fellow.

## Test

`RestoredStandbyTest`.
