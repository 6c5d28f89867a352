# After `restore-topic` a share group skips its backlog

IDs: platform-2
State: fixed
Found by: a model that tested the platform's features

## How it showed

In 3 of 8 runs, a share group never got the 100 unread records of a topic that was deleted, and restored after a switchover.

## Cause

The group's start offsets are written just before the topic is made. If they were given to Kafka in between, it ignored them, and they still counted as in force.
The writer's own copy had a second cause: its offsets were of the present generation, so they counted as in force from the start, and were dropped after 10 s.

## Fix

Restored start offsets never count as in force, and are given to Kafka only once their topic exists.

## Cost

The group's members join again at the restore. If a restore fails between its two steps, they wait for up to a minute.

## Test

`cases/groups/restored_topic_of_a_share_group.py` has the second cause. No test forces the moment of the first.
