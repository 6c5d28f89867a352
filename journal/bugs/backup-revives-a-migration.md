# A backup from the time of a migration changed the live writer's ACLs

IDs: secure-4
State: fixed, but for a source without ACLs, and a backup from within an earlier migration's cut-over
Found by: a model testing migrations and security

## How it showed

The restored, deposed cluster took its migration up again, and a revoked grant was back on the live writer. `rejoin` was refused, and `migrate abort` then deleted production's grants.

## Cause

A migration's changes of ACLs needed no lease, and were the newest. Nothing ended a migration that a backup had brought back.

## Fix

They need the lease, as a client's do. A migration follows no topics or ACLs while the source has a fence that it does not know of. A cluster that takes a later writer's link, which covers its copies, forgets the migration and leaves the ACLs alone.

A backup from during a cut-over, or with a given-up one on record, also took the real fence for its own and lifted it. That was found by reading.
The two fences look alike, so a cut-over that has opened now says so on the source, by a denial for nobody on the made-up group `twinlog-opened-ID`. Nothing is lifted while the source shows that.
The mark is made only after the opening is stored, so no late request can bring a false one. It has the migration's ID: with the cluster's, a late one could keep the next migration from lifting its own fence.

So the backup of an aborted migration still lifted the fence of the one that replaced it. A fence's plan now notes the marks that the source already has, and a lifted fence is not lifted again once another has appeared.

## Test

`cases/migration/backup_from_a_migration.py`, which is the finder's script, and fails on ac724613. `late_lifting.py` restores a backup from between two cut-overs. It and `CutoverTest` fail without the mark. It also restores the backup of an aborted migration.

## Cost

A migration into a standby cannot be cut over until the mirrored ACLs have been made on the writer.
Once a migration of other topics from the same source has opened elsewhere, a late request for a given-up fence is no longer undone.

## Left

The fence is still lifted in two cases. `CutoverTest` expects a fence without its mark to be lifted. Both cures were rejected by reading, and not built.

| Case | Cure | Why not |
|---|---|---|
| The source takes no ACLs. Its cut-over needed `--producers-stopped` | Mark the opening by another size limit | It changes every topic again after the opening, and a late request for the fence takes the mark away |
| The backup is from within a cut-over, and another migration of those topics has opened since | Heed others' marks at the first lifting too | A migration of other topics that opened elsewhere meanwhile would leave these fenced |

A restored cluster that is still the writer keeps the old migration, with closed copies. `migrate abort` there deletes them and their ACLs, as it always does.
