# `link delete` closed the writer to all applications

IDs: steward-2
State: fixed
Found by: a model testing restores and link changes

## How it showed

A region was installed again with its old settings files. The link was deleted and made again, and `link.id` was corrected without a restart, as `check` advises. A later `link delete` succeeded, and that cluster hung up on every client. Its advice named no way that worked.

## Cause

A broker without links goes by the `link.id` that it started with. That link had never been deleted on this cluster, so the broker took itself for a backup.

## Fix

When its last link goes, a broker reads the file again. It expects no link any more if the file names one that was deleted here, or none, just as after a restart.
If the file names a link that this cluster never had, it still closes, since a backup looks the same. The advice now names `twinlog open` for that.

To stop expecting the link once any link was seen would have opened a backup of an earlier link as soon as that was deleted on it.

## Test

`NodeSettingsTest`, and the end of `by-hand/backup_of_a_deleted_link.py`.

## Cost

One read of the file.
