# An unused share group on the old writer kept a consumer group from crossing

IDs: conn-6
State: fixed
Found by: a model testing applications, by reading, and one that staged it

## How it showed

A share group had subscribed to a topic that did not exist. After a switchover a consumer group took its name, and its commit never reached the old writer. A lossless failover then lost it.

## Cause

A standby drops a share group only when the writer deletes its start offsets, and this one had none.

## Fix

A share group with no member gives way to a consumer group's offsets, even if it was the standby's own. One with members, or with state in an unlinked topic, stays, and `check` fails with `group_live_on_standby`.

A switchover or a lossless failover then lost the consumer group's commits. Now a promotion removes a share group with members too, with its state, and logs that. It treats a consumer group that is live on the standby alike.

One with state in an unlinked topic keeps the name: Kafka has one group for each name, and a flip must not destroy what is outside the link.
So a switchover is refused with `group_name_taken`, until that share group is deleted or the name is excluded from the link.

A failover still lost those commits, and called itself lossless. Now the taken name is a doubt like any other (`TakenNames#doubt`): the link shows `degraded`, no failover starts by itself, and an ordered one is refused with the group's name.
Deleting the share group needs no writer. The offsets are then copied from the shadow, and the failover is lossless. `--accept-loss` gives them up instead.

The two groups may first meet after the verdict, or after a switchover's checks. The coordinator that then finds the name taken notes that, and the report has the doubt.

**Left:** a coordinator that settles only after the opening notes it too late for the report.
Storing the offsets beside the share group was rejected by reading: no member could use them, and Kafka deletes them with that group.

## Test

`cases/groups/share_group_missing_after_a_flip.py`. `share_group_has_the_name.py` has the promotion, both refusals, and the lossless failover once the share group is gone.

## Cost

The removed share group's members get an error, and its acknowledgements are gone.
A failover with `--accept-loss` cuts at the recovery point, and so may lose more than those offsets.
