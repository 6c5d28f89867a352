# A backup of a link that was deleted since takes writes

IDs: steward-1
State: open; a fix was built and taken out
Found by: a model testing restores and link changes

## How it showed

A writer was backed up after a failover. Its link was deleted and made again, and later failed over. The backup was then restored behind a cut line, and both clusters acknowledged writes. Every `link.id` named the present link, and `check` had passed.

## Cause

Nobody told the witness of a deletion, so it went on granting leases for the old link, which nobody seals any more. The stamp stands still while there is no standby, and `link.id` acts only on a cluster with no link at all.

## The attempt

A writer that had deleted its link told the witness of a last seat, and the witness forgot the earlier ones. The finder's script then passed.

The guess that forgetting is always safe was wrong. The witness forgot its seal too. After a failover and a deletion on the new writer, the old writer never learnt that it was deposed, and went on calling itself the writer. `GuardsIT` failed on that.

| Other form | Why not |
|---|---|
| Close a cluster whose links do not include its `link.id` | A typo would close a linked cluster, [as was found before](backups-older-than-the-link.md) |
| The deletion waits for the witness | It is the way out when both other sites are lost |
| The standby tells too | Its side goes first, and the writer needs leases until its own has gone |

## Left to try

Have the witness seal the deleted link's last generation, so that both the backup and an old writer hear that they are deposed. A witness that is away at the deletion would still miss it.
Until then, a restart of the witness makes it forget the link.

## Test

Expected failures: `AlikeHistoriesTest#knownIssueTheWitnessGrantsToABackupOfADeletedLink`, and `by-hand/backup_of_a_deleted_link.py`.
