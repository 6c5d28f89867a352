# After `restore-topic` a share group skips its backlog

IDs: platform-2, and a failure in CI
State: fixed
Found by: a model that tested the platform's features

## How it showed

In 3 of 8 runs, a share group never got the 100 unread records of a topic that was deleted, and restored after a switchover.

## Cause

The group's start offsets are written just before the topic is made. If they were given to Kafka in between, it ignored them, and they still counted as in force.
The writer's own copy had a second cause: its offsets were of the present generation, so they counted as in force from the start, and were dropped after 10 s.

## Fix

Restored start offsets never count as in force, and are given to Kafka only once their topic exists.

That left the first cause a smaller window, and the test once failed under load. The offsets log of that run shows it: the offsets were put in force 3 ms after Kafka's group coordinator had heard of the topic,
and it had stored nothing of them. The broker's cache, which the fix asked, hears first. The first guess, that the kept copy lacked the offsets, was wrong.
Now a coordinator's "unknown topic" is believed only if the broker's own metadata lacks that partition too. Otherwise the offsets are given again.

## Cost

The group's members join again at the restore. If a restore fails between its two steps, they wait for up to a minute.

## Test

`cases/groups/restored_topic_of_a_share_group.py` has both causes. Its topic has 300 partitions, which widens the window, and it failed so before the last fix.
