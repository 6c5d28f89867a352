# A backup of a link that was deleted since takes writes

IDs: steward-1
State: fixed, unless the witness misses the deletion
Found by: a model testing restores and link changes

## How it showed

A writer was backed up after a failover. Its link was deleted and made again, and later failed over. The backup was then restored behind a cut line, and both clusters acknowledged writes. Every `link.id` named the present link, and `check` had passed.

## Cause

Nobody told the witness of a deletion, so it went on granting leases for the old link, which nobody seals any more. The stamp stands still while there is no standby, and `link.id` acts only on a cluster with no link at all.

## Fix

A writer that has deleted its link tells the witness of a last seat (`Seat#afterDeletion`), and the witness forgets the earlier ones, as it does after `link replace-standby`. To any cluster that still has the link, that is a restart of the witness, which is always safe. The driver tries for ten minutes.

| Other form | Why not |
|---|---|
| Close a cluster whose links do not include its `link.id` | A typo would close a linked cluster, [as was found before](backups-older-than-the-link.md) |
| The deletion waits for the witness | It is the way out when both other sites are lost |
| The standby tells too | Its side goes first, and the writer needs leases until its own has gone |

## Test

`AlikeHistoriesTest#aBackupGetsNoLeaseForALinkThatWasDeletedSince`, and `by-hand/backup_of_a_deleted_link.py`.

## Left

The witness still grants if it stays out of reach without a restart for those ten minutes, or until that driver stops. That is the expected failure in `AlikeHistoriesTest`. Nor is it told if a standby deletes the link alone, on the word that its writer is gone for good.
By reading, it also forgets nothing at a second deletion of the same link, as on a backup, since it knows the last seat by then. No test shows these two.
Restarting the witness ends all three. To keep trying across restarts, the cluster would have to store the witnesses of its deleted links, which was not built.

## Cost

One call for each deletion, and one more entry in the witness's memory. A standby that was falsely vouched dead at the deletion finds a witness that has forgotten the link.
