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

A model testing this fix found two faults in it (moves-1). Any group with an offset on a copy counted as migrated, so the destination's own reader was locked out; now only a group whose offsets came from the source does.
And 100 wildcards for 1,000 groups made 100,000 ACLs, which degraded a live link; over 25,000 more than the source has are now refused.

## Test

`cases/migration/into_an_open_cluster.py` and `MigratedAccessTest`. `SecuredMigrationIT` required the wildcard on groups to cross, and now requires that it does not.

## Cost

Into a cluster that is in use, the operator adds wide ACLs on transactional IDs by hand, and those for groups that have yet to commit.
