# A migration opened a closed topic to everyone, or closed an open one

IDs: 0.5.0 field-3
State: fixed
Found by: a model testing migrations

## How it showed

The clusters differed in `allow.everyone.if.no.acl.found`, and a topic had no ACL. Neither command said anything.

## Cause

Only ACLs were copied.

## Fix

Such a topic or group gets an ACL that keeps it as it was, by [the rules for a migration's ACLs](../migrated-access.md).

## Test

`cases/migration/into_an_open_cluster.py`, `from_an_open_cluster.py` and `MigratedAccessTest`.

## Cost

With a super user as the login, the operator may have to state the source's setting.
