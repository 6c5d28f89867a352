# In mid-upgrade, a rejoin took the old writer for a backup

IDs: none (a lead on `lost` and replay)
State: fixed
Found by: a model running the upgrade's plan `drivers-last`

## How it showed

After a plain crash, `lost` said that the old writer had "lost the end of its logs" in one partition, which had been aligned five seconds after the others. That also stops the replay of version 1 transactions.

## Cause

The driver ran 0.3.0, which removes the last generation's stamp when it stores the first of the next. An upgraded leader then found no stamp, as a backup would have.

## Fix

While the cluster has a node of 0.3.0, a stamp that was replaced is no reason for that event. `lost` is [incomplete all the same](lost-after-a-rejoin-by-0.3.0.md).

## Test

`system-tests/by-hand/upgrade.py` failed for it once, and no longer showed it in one run with the fix. It takes a late alignment, which nothing forces, so that run proves little. The suite has no older release.

## Cost

None.
