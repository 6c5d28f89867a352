# A switchover expelled the old writer's own groups

IDs: 0.5.0 coord-6
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

Members that never commit lost their partitions, joined again at the end, and skipped about 150 records. One group read only an unlinked topic. Another had begun on the standby.

## Cause

The old writer dismissed every group that the link's patterns match.

## Fix

`Shard.stays`: a group keeps its members if it is marked as this cluster's own, or if none of its subscriptions and offsets is on a linked topic. The other cluster does not install those members, nor expel its own group of that name for an unlinked one.
A group is now marked when it joins on the standby, and not only when it commits. An unlinked group's members also wait for no flip, lease or receipt.
After a lossy failover an own group with linked offsets is still dismissed, since its positions may count lost records. Share groups still go by their name alone.

## Test

`cases/groups/members_that_stay.py`.

## Cost

Under a link of some topics, each request of a member on a direct listener looks through its group's topics.
