# A backup of a link that was deleted since takes writes

IDs: steward-1
State: fixed, unless the witness misses the deletion
Found by: a model testing restores and link changes

## How it showed

A writer was backed up after a failover. Its link was deleted and made again, and later failed over. The backup was then restored behind a cut line, and both clusters acknowledged writes. Every `link.id` named the present link, and `check` had passed.

## Cause

Nobody told the witness of a deletion, so it went on granting leases for the old link, which nobody seals any more. The stamp stands still while there is no standby, and `link.id` acts only on a cluster with no link at all.

## The first attempt

A writer that had deleted its link told the witness of a last seat, and the witness forgot the earlier ones. The finder's script then passed.

The guess that forgetting is always safe was wrong. The witness forgot its seal too. After a failover and a deletion on the new writer, the old writer never learnt that it was deposed, and went on calling itself the writer. `GuardsIT` failed on that.

| Other form | Why not |
|---|---|
| Close a cluster whose links do not include its `link.id` | A typo would close a linked cluster, [as was found before](backups-older-than-the-link.md) |
| The deletion waits for the witness | It is the way out when both other sites are lost |
| The standby tells too | Its side goes first, and the writer needs leases until its own has gone |

## Fix

The writer that has deleted a link has the witness seal its last generation (`WitnessContact#sealDeleted`). The witness keeps the seat, so the backup and an old writer both hear that they are deposed.
A standby that deletes its side on the operator's word does the same, since its copies then take writes while the dead writer's backup could get leases.

The seal is the next generation's first ticket, and no higher. An old writer that has yet to hear of a failover may delete its link, and must not depose the new one. An old writer that knows it is deposed seals nothing.

## Test

`AlikeHistoriesTest`, also with the witness away for 20 s and with the old writer's return, and `by-hand/backup_of_a_deleted_link.py`. The three stories failed without the fix.

## Left

The broker repeats the seal every 5 s for a day, from memory. A witness that is out of reach for longer, or until that broker restarts, and does not restart itself, misses it.

## Cost

A writer that was wrongly vouched dead for a deletion on its standby is now deposed, where it used to write on beside it.
