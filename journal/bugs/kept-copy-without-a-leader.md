# A kept copy without a leader takes the link's protection away

IDs: suspects-5
State: fixed
Found by: a model that staged the suspicions of a code review

## How it showed

A topic with one replica was deleted, and the standby's broker with its kept copy then died. The link stayed `degraded`, and a plain failover was refused.

## Cause

The verdict counted every partition without a leader among Twinlog's own topics, and among those of every link.

## Fix

`LocalCluster.leaderless` leaves out kept copies, and for one link also the topics and shadows of the others.

## Test

`cases/links/offline_partitions_elsewhere.py` has the kept copy. No test has another link's partition.

## Cost

By reading, not measured: none for writes. A kept copy without a leader no longer holds up a lossless verdict.
