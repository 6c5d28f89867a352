# A loss of power on the standby tore transactions at the next switchover

IDs: core-1
State: fixed
Found by: a model testing the core

## How it showed

The old writer lost power just after its rejoin. At the switchover back, four of six confirmed commits were half visible.

## Cause

The rejoin marks the old writer's transactional IDs by an unsynced append, and the synced metadata says that this is done. Without their marks
the old entries passed for IDs in use, so the promotion kept them in place of the writer's open transactions.

## Fix

Each coordinator stores where its log ended once it was retired (`RetiredLogs`). If the log no longer holds that place, it retires its IDs again:
within a second on a standby, and in any case before it settles. To sync the log instead would not cover an unclean election. A rejoin that 0.3.0 made has no such note.

## Test

`cases/producers/standbys_own_ids.py`, in both transaction versions. On 0.3.0 its version 2 commit was refused. The tester's own script passed too.

## Cost

One controller write for each coordinator with a log, at a rejoin. After such a loss the standby's own idle producers may have to abort once at the next flip.
