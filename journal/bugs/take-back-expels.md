# A switchover that was taken back expelled live members

IDs: cli-4
State: fixed
Found by: a model testing clients

## How it showed

The new writer stalled, and the old one took the link back after 30 s. Members with a session of 10 s had lost their partitions, and with `latest` and no commit skipped 50 of 50 records.

## Cause

After the handover they wait at the other cluster, and the old writer's timers ran on. librdkafka also ends its own session.

## Fix

A coordinator that has handed over renews its members' sessions until it has dismissed them, or serves them again. Before the handover it answers the heartbeats of a stable classic group.
The first version answered any. A member then heard of a rebalance that could end only at the new writer, and stalled for 45 s (bgrp-3, found by a model testing the fix; `cases/groups/leave_at_the_fence.py`).

After the handover nothing stops librdkafka, which comes back as a newcomer. So every promotion awaits the classic members that hold a partition without an offset, by [the rule for kept members](kept-members-successor.md).
The newcomer is led back to the start of the one that was never heard.

## Test

`cases/groups/members_at_a_take_back.py`.

## Cost

Such a member reads again from its last commit, or from where it began. So does the successor of a classic member that stops during a switchover, where it had no offset.
A promotion writes one note for each such member and partition.
