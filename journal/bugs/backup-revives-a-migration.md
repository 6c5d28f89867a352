# A backup from the time of a migration changed the live writer's ACLs

IDs: secure-4
State: fixed
Found by: a model testing migrations and security

## How it showed

The restored, deposed cluster took its migration up again, and a revoked grant was back on the live writer. `rejoin` was refused, and `migrate abort` then deleted production's grants.

## Cause

A migration's changes of ACLs needed no lease, and were the newest. Nothing ended a migration that a backup had brought back.

## Fix

They need the lease, as a client's do. A migration follows no topics or ACLs while the source has a fence that it does not know of. A cluster that takes a later writer's link, which covers its copies, forgets the migration and leaves the ACLs alone.

## Test

`cases/migration/backup_from_a_migration.py`, which is the finder's script.

## Cost

A migration into a standby cannot be cut over until the mirrored ACLs have been made on the writer.

## Left

By reading: if the backup has a given-up cut-over on record, it takes the later, real fence for a late one and lifts it. A restored cluster that is still the writer keeps the old migration, and `migrate abort` there removes its ACLs.
