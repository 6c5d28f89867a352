# A backup from before a link, or a change of witness, takes writes

IDs: K32
State: open until the other cluster reaches the backup; fixed for a second link and a former witness
Found by: a model testing restores and link changes

## How it showed

A standby was restored from before its link, behind a cut line, and both clusters acknowledged writes. A backup from before a second link never closed. One from
before `link alter --witness` got leases from the old witness, if that had missed the change.

## Cause

A cluster that lacked a link could have deleted it. The old witness was told of the change only while it was being made.

## Fix

The controller lists the links that it deletes, and a driver that has seen both clusters keep that list closes a peer which lacks the link. Both drivers keep a former witness's address, and tell it
of the change when it answers (`OldBackups`, carried over from the refused 0.4.0).

A backup from before the link has no address of the other cluster or the witness, and is byte for byte a cluster that was never linked and has restarted. Until it is reached, it could stay closed
only if every unlinked cluster did so at each restart.

## Test

`LostRegionIT`, its last two cases. `cases/links/backup_before_link.py` is expected to fail.

## Cost

A backup from before a second link closes for its first link too. A former witness that never answers is dialled once a second.
