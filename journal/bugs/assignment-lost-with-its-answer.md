# A member never got its assignment, though its group was stable

IDs: coord-4, apps-7
State: fixed
Found by: a model testing transactions, producers and groups, and one testing clients and connectors

## How it showed

After 12 s without the line, a librdkafka member with `group.protocol=consumer` lacked a partition for good. Streams with `group.protocol=streams` left tasks idle, and said RUNNING.

## Cause

Kafka names an assignment as it changes. The link held that answer and then withdrew it. librdkafka gets it again only for a full heartbeat, and Streams, up to Kafka 4.4.0, never.

## Fix

**The first attempt failed.** It withdrew heartbeats with `COORDINATOR_NOT_AVAILABLE`, after which librdkafka sends a full one. The new test still failed. The client's log showed why: it gives a heartbeat up after one interval, 5 s,
which is just when the withdrawal comes, and then repeats the partial one. Kafka fenced it for the epoch that it had missed. A shorter hold would not do, since a heartbeat can also wait behind a held commit.

So `LostAssignments` needs no error at all. It lets librdkafka's partial heartbeat in at the member's previous epoch, and names the partitions in every answer to it. A Streams member is told its tasks whenever it reports its own.
Nothing is remembered, so this also holds at the next coordinator. The changed error stays, in `Withdrawals`.

**Cost:** librdkafka's heartbeat answers grow by four bytes a partition, and about twenty a topic.

## Test

`cases/clients/withdrawn_heartbeat.py` and `streams_tasks_told_once.py`. Both fail on 0.5.0, the first because the member is fenced. Both finders' scripts now pass. `ShareFenceTest` expects the new error.
