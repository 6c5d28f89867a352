# A migration carried a wide grant without the denial that limited it

IDs: 0.5.0 field-1
State: fixed
Found by: a model testing migrations

## How it showed

A user had a prefix, less one name that had no topic yet. Once that was made on the destination, the user read it.

## Cause

An ACL on one name crossed only if its topic existed.

## Fix

A name gets all of its ACLs or none, by [the rules for a migration's ACLs](../migrated-access.md).

## Test

`cases/migration/into_an_open_cluster.py` and `MigratedAccessTest`.
