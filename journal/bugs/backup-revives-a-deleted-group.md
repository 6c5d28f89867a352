# A standby's backup brought a deleted group back

IDs: runbook-3
State: fixed for backups taken with 0.5.1
Found by: a model testing the operator's tools

## How it showed

The standby was backed up. Then a group was deleted, the link's topics were altered, and the writes went to the standby and back. After the restore `check` was ready, but the group was there again.
After a switchover its `earliest` consumer skipped 60 records.

## Cause

Under new patterns, a standby takes a group that the writer lacks for its own, since the link may only just have come to cover it. It had stored only a digest of the old patterns, so it took every such group.

## Fix

Each coordinator stores the patterns under which it last copied all groups (`Selection`). A group that those covered was a copy, and goes.

Adopting nothing after a change of generation was rejected by reading: it would delete an own group that a later `link alter` had come to cover.

**Left:** a backup taken with an earlier release has no such patterns, and nor has a link whose patterns pass 10,000 characters.

## Test

`cases/groups/backup_of_a_deleted_group.py`, which failed before the fix. `by-hand/backup_without_its_patterns.py` is expected to fail for long patterns.

## Cost

One more offset in each coordinator's reserved group.
