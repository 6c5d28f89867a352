# A switchover set the standby's own share group back

IDs: conn-7
State: fixed; open after a lossy failover
Found by: a model testing clients and connectors

## How it showed

A share group only ever read west. After switchovers to west, to east and to west again, all 100 records that it had acknowledged in between came again.

## Cause

Its start offsets crossed while west wrote, stood still on east, and were then put over its later state.

## Fix

A share group that begins on the standby is marked as that cluster's own. After a lossless flip it keeps its state in each partition that it has read since the handover, unless what crossed is further on.
The state's leader epoch shows that. To keep the later start offset of any group would undo an operator's reset.

## Test

`cases/groups/standbys_own_share_group.py`.

## Cost

One more reading of such a group's state after a flip.
