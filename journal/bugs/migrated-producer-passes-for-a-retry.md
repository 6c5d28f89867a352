# A record in a migrated topic was acknowledged as the source's retry, and not stored

IDs: runbook-1
State: fixed; the record is refused, which ends a librdkafka producer
Found by: a model testing the runbooks

## How it showed

An idempotent producer of the destination was idle at the cut-over, so nothing named it for a restart. The source had issued the same ID. Its first record in the migrated topic had the sequence number of the source's last batch.

## Cause

`FalseRetries` [compares such a batch with the stored one](shared-producer-ids.md), but only in a topic that is linked or has been through a flip. A migrated topic's leader epochs are in the band below.

## Fix

It compares in every topic whose epochs Twinlog has raised. librdkafka takes the refusal as fatal, and must be restarted; by its source Java starts a new epoch. That file's remainders hold here too.

## Test

`cases/migration/cut_over_fences_own_producer.py`, which without the fix finds the record acknowledged and missing. Its expected failure stands for the restart.

## Cost

One read of the log for each retry by a producer whose ID is from before the first link or cut-over.
