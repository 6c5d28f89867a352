# A point replaced the bases without a commit whose offsets counted already

State: fixed before any release had it
Found by: a model reading [the order](../no-point-on-a-level-link.md), which it had not written
Test: `EXIT=waiting system-tests/by-hand/exits_from_the_order.py`; `PointFollowerTest#aWholePointLacksACommitWhoseMarkersWait`

## How it showed

A pipeline's decision had crossed, and its receipt had not come back, when an added topic ended the order. The standby took its bases and then a point. The writer and the witness died.
The lossy failover kept the commit's offset and aborted its result, so that input was never processed.

## Cause

The offsets of an owed commit count as soon as the bases are stored, and so do the plain offsets and log starts that waited for it. The first whole point was taken to lie above the bases.
It does in each log, but it need not keep the owed commits. A round waits for the markers in flight, and leaves out a commit that has yet to send any.
Such a commit waits for its receipt, for a lease, or for another link's round, which holds markers for seconds on a large pair. The gap lasted until the next point, and for good if the line was cut meanwhile.

`OrderSimulationTest` has no points, and `PointSimulationTest` no bases, so neither could see it.

## Cure

Bases that owe a commit stay until the point has reached the transaction logs' ends of a beat that shows no commit decided before the point was begun (`PointAge#keepsDecidedBefore`). Beats count the waiting commits too. No message has changed.

A round could name the waiting commits as stuck. But its own hold makes commits wait, so it would have to tell them apart by their age.

## Cost

By reading, the bases last for a beat and a point longer. A rehearsal and `link move` are refused that much longer, and a rejoin whose order has ended waits for it.
