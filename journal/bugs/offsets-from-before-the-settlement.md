# A coordinator answered from before its settlement

State: fixed
Found by: a model that read the settlement which [waits for its followers once](../tails-of-a-flip.md), and then staged it. No release had it

## How it showed

After a lossless failover, a group that had committed 7 was told that it had no offset. A consumer would then start by `auto.offset.reset`, and skip records.

It takes a link that opens without that coordinator, a copy of the group that is out of date, and a follower that lacks the settlement. One slow follower can bring about the first and the last.

## Cause

The gate read the mark from all that is written. Kafka answers an `OffsetFetch` without `require_stable` from the high watermark.
While each write waited for the followers, the offsets were below the watermark before the mark was written. Now they cross together.

## Fix

Such a request gets `COORDINATOR_LOAD_IN_PROGRESS` until the mark is below the watermark (`Shard#isUnsettledAt`).
Waiting for the followers before the mark would have given back half of the gain. Doing so only on an open link would leave the opening that comes in between.

## Test

`groups/settled_but_not_replicated.py`, which fails without the fix.
