# A member whose poll was overdue committed past lost results

IDs: cli-3
State: fixed
Found by: a model testing clients

## How it showed

A Java pipeline with `group.protocol=consumer` blocked in the outage for longer than `max.poll.interval.ms`. Its next commit was stored, and 30 inputs never got a result.

## Cause

It had left its group by itself, so the new writer never heard a heartbeat, and [noted no dismissal](dismissed-members-commit.md). Kafka took its commit for a non-member's.

## Fix

After a failover, such a commit still names its member. It is refused unless it has a new leader epoch, or its connection has read the group's offsets.

## Test

`cases/groups/busy_pipelines.py`.
