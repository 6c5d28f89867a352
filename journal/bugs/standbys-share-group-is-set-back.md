# A switchover set the standby's own share group back

IDs: conn-7
State: fixed
Found by: a model testing clients and connectors

## How it showed

A share group only ever read west. After switchovers to west, to east and to west again, all 100 records that it had acknowledged in between came again.

## Cause

Its start offsets crossed while west wrote, stood still on east, and were then put over its later state.

## Fix

A share group that begins on the standby is marked as that cluster's own. After a flip it keeps its state in each partition that it has read since the handover, unless what crossed is further on.
The state's leader epoch shows that. To keep the later start offset of any group would undo an operator's reset.
At first a lossy failover still set it back. Now its state stands then too, if all of it lies below the cut. In a partition that is still closed it goes back, since that cut is not known.

## Test

`cases/groups/standbys_own_share_group.py` and `own_share_group_through_losses.py`.

## Cost

One more reading of such a group's state after a flip.
