# A marker gets into a log that awaits its cut

State: fixed
Found by: `producers/lossless_without_a_coordinator.py`, once, at a load of 200 to 350

## How it showed

The history named 17 of 18 aborted parts. The first guess was that the dead coordinator had aborted without leaving its note, but all six notes were there.
The pending partition's log had that producer's marker 90 ms after its leader's election, and 260 ms before its cut was stored.

## Cause

`MarkerFence` called a partition closed only on its leader, and left a follower's refusal to Kafka. A follower that was elected between the check and the append took the marker.

`Cutter` takes any record of the new band for a finished cut. Here that cost only a line of the report. By reading, after a lossy failover it would skip the truncation
and the check that the log reaches the recovery point. That was not staged.

## Fix

A marker of a link goes on to Kafka only if this broker leads its partition, and that is open. A follower refuses without the pause, which would delay
the request's other markers at every ordinary election.

`MarkerRacesIT` holds the request between the check and the append. Without the fix, the marker takes an offset.
