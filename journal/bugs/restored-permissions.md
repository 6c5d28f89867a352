# A restored cluster honours revoked users and grants

IDs: K77
State: open
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

Staged: a grant was revoked on both clusters, and the standby restored from an earlier backup behind a cut line. The user read it until the line was back.

## Cause

The revocation exists only on the other cluster, and a restore looks like a restart.

## Fix

None is possible that keeps the other promises. To refuse linked principals after each restart until the other cluster answers would lock them out of a standby whose writer is dead, and the failover that follows would have to admit them with the same stale copy. The witness stores nothing, so it cannot carry revocations.

## Test

`cases/permissions/restored_standby_grants.py`, expected to fail. It also requires that the revocation applies again once the line is back.

## Cost

None.
