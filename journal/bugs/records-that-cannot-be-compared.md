# Records that the writer lost and then deleted are in no quarantine

IDs: K7, blog-3
State: fixed
Found by: a model testing restores

## How it showed

A restored writer issued offsets again and deleted them before its standby looked. The standby dropped its own 50 records there without quarantine. An unclean election did the same.

## Cause

What could not be compared counted as shared. Kafka erases the epochs of deleted records.

## Fix

After a restore, what cannot be compared counts as different, until the rejoin has ended. This is the rule of the refused 0.4.0, with the rejoin in place of its list of proven copies.
For elections, a leader remembers the epochs that its log had when it began to lead (`ElectedLineages`). At a rejoin the cut's epoch bounds the shared part too.

At first that memory was lost if the leader changed or restarted before the standby looked. Now an unclean election's epochs are also stored in the writer's metadata log, within a quarter of a second
and for the rest of the generation. They count only once the writer has no record of the copy's last epoch: a second election can undo the first, and a true prefix was then truncated (blog-3, found by a model testing the fix; `cases/logs/undone_election.py`).

## Test

The case `restored_writer_lacks` fails on 0.3.0. `writer_loses_tails` failed with the other fixes in place and without the remembered epochs, and with a restart it fails without the stored ones. `SourceLogTest` has the cut's epoch.

## Cost

After a restore the quarantine can hold records that were not lost. An unclean election costs a commit in the writer's metadata log.
