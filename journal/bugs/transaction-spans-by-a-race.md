# Most librdkafka transactions that spanned a link committed

IDs: 0.5.0 coord-5
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

With three brokers a side, 72 and 76 of 100 transactions committed that wrote a linked topic and an unlinked topic's offsets.

## Cause

librdkafka sends both at once. The offsets were judged against the partitions that had been replicated, so not against the one that was pending.

## Fix

An adding is judged once Kafka shows it as pending, under the entry's lock. Offsets wait until nothing is pending, and are noted under the same lock. That also orders two leaders' addings under version 2, and a fenced instance leaves no trace.
Offsets are no longer admitted unjudged while their transaction's coordinator has no leader or is loading.

## Test

`cases/producers/spanning_by_a_race.py` pauses a follower, so that the adding stays pending. By hand, Java sent to a linked and an unlinked topic on two leaders at once, and all 100 transactions were refused.

## Cost

A pipeline that spanned a link, and got through by this race, now fails with `POLICY_VIOLATION`.
