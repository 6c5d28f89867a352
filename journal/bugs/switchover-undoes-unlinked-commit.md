# A switchover acknowledged an unlinked pipeline's commit, and then aborted it

IDs: 0.5.0 coord-2
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

The link had some topics and all groups. Version 1 pipelines on unlinked topics committed batches without a result during a switchover. 17 of 33 and 16 of 30 acknowledged commits were undone.

## Cause

Two parts disagreed on the owner. The log had the link of the group's name. The fence went by the offsets' topics, and let the commit through after the handover. The rejoin then aborted its offsets as the link's.

## Fix

[One stored owner](../one-owner.md). Before a flip or a rejoin ends a transaction, it takes from the link those that hold only others' offsets. A rejoin finishes a decided commit that has offsets outside the link; that needs a `link alter` between the decision and its markers, and is not staged.

## Test

`cases/producers/unlinked_through_a_switchover.py`. `CoordinatorSimulationTest` has unlinked pipelines, and fails if the owner goes by the group.

## Cost

See [the decision](../one-owner.md#cost).
