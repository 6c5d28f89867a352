# A fenced instance came back under its old producer ID

IDs: a lead on `TransactionalId.standing`
State: fixed; open once both clusters have compacted the change of producer ID away
Found by: a model reading the producers' code, and one that staged it

## How it showed

An instance was fenced by one with another producer ID. After a later failover its abort succeeded, it committed, and the live instance was fenced.

## Cause

The records that a failover loses may have given the live instance a new producer ID: if its entry was still closed from the last flip, or its epochs were nearly used up. Such an entry
admitted every ID that it did not know. Kafka keeps the previous ID only until the next transaction, and `SuccessionTest` excuses those entries.

## Fix

When such an ID turns up, `FormerProducers` reads the coordinator's own log and the shadows. An ID that a producer's own start or renewal has replaced there stays fenced.

Comparing the IDs was rejected: each broker issues them from a block of its own, so the live instance can hold the lower one. Left to try: store each transactional ID's earlier producer IDs apart from its entry.

## Test

`cases/producers/old_producer_id.py`. `SupersededTest.onceCompactionHasTakenItsRecordsAnEarlierIdPassesForALostOne` shows what is open, and fails once it is mended.

## Cost

A producer whose new ID was lost waits for one reading of those logs. A shadow without a leader is left out.
