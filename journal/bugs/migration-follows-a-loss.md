# A migration keeps nothing of what its source loses, and missed later commits

IDs: 0.5.0 K62
State: fixed
Found by: a model reading the migration's code

## How it showed

When the source loses the end of a log, the copy drops it too, with only a line in the broker's log. A group that the fence leaves out went on committing on the source, unreported.

## Cause

A migration has no quarantine, since that belongs to a link. Only records were watched after the cut-over.

## Fix

The cut-over stores a digest of each unfenced group's offsets, and `migrate status` names those that have changed. The copy's leader saves what it drops in its log directory, as segments that Kafka ignores, and `migrate status` names them (`DroppedRecords`). A topic that starts again keeps its segments by hard links. It does so only once every partition has been compared, since at first one whose broker was still down kept nothing (guards-6).
Stopping the copy instead would break the promise that it follows the source, and needs a command with which the operator accepts the loss.

## Test

`cases/migration/hidden_from_the_login.py` for the groups, `source_loses_records.py` and `second_partition_not_kept.py`.

## Cost

The files stay until an operator deletes them, and are on one disk only. A source that was restored costs a second copy of each log that differs.
