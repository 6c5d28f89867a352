# A backup did not know the other cluster under its new ID

State: fixed; secure-8 still needs a step by hand
IDs: secure-6, secure-7, secure-8
Found by: a model testing backups and restores

## How it showed

East was backed up, west was installed again under a new ID and took over, and east was restored. `link replace-standby` reported success, and east could never rejoin (secure-6).
A vouched failover there was accepted while west wrote, and deposed it (secure-7).

A backup from before the link was deleted and made again was refused with advice about listeners (secure-8).

## Cause

The backup went on dialling the old ID, and an answer under another ID counted as silence.

## Fix

`replace-standby` tells such a backup the writer's ID. Vouching is refused while the cluster at the peer's addresses has the link, under whatever ID. The third refusal now also names the way on: delete the earlier link on the backup.

## Test

`cases/links/backup_before_a_new_cluster_id.py`, and `backup_of_an_earlier_link.py` beside it. Both fail on 0.5.0, the first already at the vouched failover. The second ends as the expected failure for the step by hand.

## Left

`replace-standby` could delete the earlier link itself, since the writer lists the links that it has deleted. That was not built. It would be a new call by which one cluster ends another's link, past the checks that guard an only copy, and the simulation has no such step.
