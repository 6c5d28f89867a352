# A cut-over fences the destination's idle transactional producers

IDs: secure-5
State: open; they are now named beforehand
Found by: a model testing migrations and security

## How it showed

A producer that had nothing to do with the migration, and had been quiet for longer than `connections.max.idle.ms`, got a fatal FENCED. No command named it.

## Cause

Producer IDs from before a cluster's first link or cut-over may equal the source's. Such a producer's marker would end another's transaction in a migrated topic, and no connection shows an idle one.

## Fix

`migrate start`, its dry run and the cut-over's question name the cluster's transactional IDs, and the manual says so. Refusing would wait a week for the IDs of producers that are gone.
Not tried: fence such a producer only when it first adds a migrated topic to a transaction.

## Test

`cases/migration/own_things_stay.py` requires the name. `by-hand/cut_over_fences_own_producer.py` is the expected failure.
