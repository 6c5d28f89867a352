# A migration's wildcards reached the destination's own groups and transactional IDs

IDs: 0.5.0 field-2, 0.5.0 platform-8
State: fixed
Found by: two models testing migrations

## How it showed

A user of the source deleted a group of the destination. Where names without ACLs were open, the destination's own clients were locked out.

## Cause

Only ACLs on topics were narrowed, and only if they matched an existing topic.

## Fix

All wide ACLs are cut to the migrated names, by [the rules for a migration's ACLs](../migrated-access.md).

## Test

`cases/migration/into_an_open_cluster.py` and `MigratedAccessTest`. `SecuredMigrationIT` required the wildcard on groups to cross, and now requires that it does not.

## Cost

Into a cluster that is in use, the operator adds wide ACLs on transactional IDs by hand, and those for groups that have yet to commit.
