# A switchover that was taken back expelled live members

IDs: cli-4
State: open, for librdkafka only
Found by: a model testing clients

## How it showed

The new writer stalled, and the old one took the link back after 30 s. Members with a session of 10 s had lost their partitions, and with `latest` and no commit skipped 50 of 50 records.

## Cause

After the handover they wait at the other cluster, and the old writer's timers ran on. librdkafka also ends its own session.

## Fix

A coordinator that has handed over renews its members' sessions until it has dismissed them, or serves them again.
That cannot stop librdkafka, which comes back as a newcomer. Leading it back to its start, as after a failover, was not tried: only a failover keeps the starts of a group that has emptied.

## Test

`cases/groups/members_at_a_take_back.py` checks Java, and is expected to fail for librdkafka.
