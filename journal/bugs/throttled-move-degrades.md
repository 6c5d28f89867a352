# A throttled move on the standby degraded the link

State: fixed
Found by: a model that moved six partitions with their leaders, and throttled the old replicas too, as Cruise Control does

## How it showed

One copy stood still for 10 s, with no fault, and the link degraded.

## Cause

Kafka exempts a follower from the throttle only if its lag is known to be 0, and under a new leader that is unknown until the first answer. So a follower in the ISR did not ask while other moves used up the quota.

## Fix

The hook `FOLLOWER_THROTTLE` exempts a replica that is in the ISR of a synchronous link's copy (`AwaitedFollowers`). The longest write then took 0.4 s, against 10.2, in one run each.

## Test

The first step of `logs/slow_standby_broker.py`.

## Left

By reading, the watermark also waits for a throttled replica outside the ISR that has once caught up. That was not seen. The writer's own moves are as in stock Kafka.
