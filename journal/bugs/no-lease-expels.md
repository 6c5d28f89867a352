# A writer without a lease expelled live members

IDs: cli2-5
State: fixed
Found by: a model testing clients

## How it showed

The writer reached neither standby nor witness for 60 s, and then went on. Three members with `latest` skipped 50 of 50 records where they had never committed. With a short `offsets.retention.minutes`, two also lost their offsets.

## Cause

A following listener turns clients away while there is no lease, so their heartbeats never reached the coordinator. The emptied group lost its starts, and its offsets could expire.

## Fix

The coordinator renews its members' sessions meanwhile, as [after a handover](take-back-expels.md). A group that keeps its members keeps its offsets.
Classic librdkafka still ends its own session, as whenever it has no coordinator for that long.

## Test

`cases/groups/members_without_a_lease.py`. It does not stage the expiry.

## Cost

On a link with a following listener, a member that dies during the outage holds its partitions until a session after it.
