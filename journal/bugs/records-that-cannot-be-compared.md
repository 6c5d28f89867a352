# Records that the writer lost and then deleted are in no quarantine

IDs: K7
State: fixed
Found by: a model testing restores

## How it showed

A restored writer issued offsets again and deleted them before its standby looked. The standby dropped its own 50 records there without quarantine. An unclean election did the same.

## Cause

What could not be compared counted as shared. Kafka erases the epochs of deleted records.

## Fix

After a restore, what cannot be compared counts as different, until the rejoin has ended. This is the rule of the refused 0.4.0, with the rejoin in place of its list of proven copies.
For elections, a leader remembers the epochs that its log had when it began to lead (`ElectedLineages`). At a rejoin the cut's epoch bounds the shared part too.

That memory is lost if the leader changes or restarts again before the standby looks. Such an election then still passes for plain retention. A history of epochs on every
replica would be needed, and a replica that is copied after the deletion could not have it.

## Test

The case `restored_writer_lacks` fails on 0.3.0. `writer_loses_tails` failed with the other fixes in place and without the remembered epochs. `SourceLogTest` has the cut's epoch.

## Cost

After a restore the quarantine can hold records that were not lost.
