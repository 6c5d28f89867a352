# The recovery point could keep a commit before its lost marker was written again

State: fixed
Found by: a model reading the code behind [a torn commit](lossy-cut-tears-an-old-commit.md)

## How it showed

Only on a build whose writer took 8 s longer for each look at lost markers. There the standby kept one part of a version 2 commit for 10 to 20 s, in three of three losses of power, and a lossy failover would have aborted the other.
The unchanged product showed it in none of three: it had written the marker before the first round.

## Cause

A round takes the coordinator's word that a commit is complete, and marks its partitions wherever they end. If the marker had never crossed, the standby has no note of it either.

## Fix

A leader gives no mark while it holds a producer for a lost marker, or has yet to replicate the new one (`LostMarkers.awaitsMarker`). That commit and its followers wait, as for an offline partition. A switchover's final point does not wait.

## Test

`by-hand/point_waits_for_a_lost_marker.py`. It fails without the fix only on the slowed build.

## Cost

After an unclean election or a loss of power, the point of such a partition stands still for as long as [its producer waits](../lost-markers.md#cost).
