# A restored writer took writes until the standby reached it

IDs: K75, 0.5.0 K46
State: fixed; open for a block-level image of a whole cluster that was stopped cleanly, if both clusters had lost the witness by then
Found by: a model testing restores and link changes

## How it showed

Behind a cut line, a restored writer acknowledged 50 records at offsets where the standby held others. Either choice of a copy then gave up acknowledged records.

## Cause

Only the standby knew its stamp, and the witness granted leases to a backup as to a writer that had restarted.

## Fix

The standby tells the witness its stamp, and both name it with each grant. A broker whose metadata lacks it keeps the link's partitions closed. It opens each one that the
standby reports as no different, and all at `accept-restore`. A broker goes by the lowest stamp that it was named in the generation, so metadata that is only late closes nothing for long.

Waiting for the standby after each restart would have broken the promise that a writer needs only one of the two. Refusing the lease would have stopped the partitions that do not differ.
The protocol's simulation runs the real grants and `NamedStamps` against `KNOWN_BACKUP_TAKES_NO_RECORDS`. It breaks when either grantor names no stamp. Raising the stamps is a stand-in there.

A backup that is newer than the standby's last word to the witness still writes behind a cut line. It hears just what a writer hears that has only restarted.

## Test

`cases/links/restored_behind_a_cut_line.py`, and `WitnessLedgerTest`. `WritersDiskIT` and `cases/logs/restored_writer_lacks.py` need a backup that writes, and now cut the standby from
the witness first. So they show what is open, and fail once it is mended.

## Cost

A restored writer takes no writes while the standby is away or the link is paused, nor to topics that only it has, until the operator has chosen.

## Since 0.5.0

[The standby is the last replica](../last-replica.md) closes a backup by its disks, whatever the stamps say: they come from a running broker under another boot, or their files were copied.
`WritersDiskIT` and `cases/logs/restored_writer_lacks.py` now wait for `writer-in-doubt`, and need the operator's word before the backup writes.
A cold image of every disk, the controllers' too, restored block by block shows neither sign. The standby still keeps its copy from it.

## Since 0.5.1

The writer's own words raise the stamp that the witness names, so the standby's line to it no longer matters. `LostStampsTest` fails without that. The two tests that need a backup which writes now isolate it, and vouch.

If neither cluster has reached the witness since the image, both the image and the witness are just as they would be after a plain restart with a dead standby. That writer must write, so no default can close it.
`AlikeHistoriesTest` has that as an expected failure.
