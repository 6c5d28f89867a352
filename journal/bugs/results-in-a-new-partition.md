# Offsets did not wait for a partition that was added while the standby was away

IDs: hist-2
State: fixed
Found by: a model testing histories of clients' requests

## How it showed

A plain pipeline wrote its results to a new partition during the standby's outage. A failover during the catch-up kept its commit, and 1,104 of 2,000 inputs never got a result.

## Cause

A partition joins the recovery point only once it has caught up. Until then it held offsets up for 10 s, so that the first copy of an old topic would not stop them.

## Fix

Only records from before the topic joined are passed over. They have the epochs of an earlier band, so a copy that is empty or in this generation's band holds offsets up like any other.

So does a partition that no leader on the standby copies, once the writer has added to it.

## Test

The case `results_in_a_new_partition`, and `CausesTest`, whose test of a partition that no leader copies fails without that rule.

## Cost

Offsets and log starts wait for a new partition's backlog, and for the last part of a first copy. They also wait for a topic that is written and that the standby cannot create.
