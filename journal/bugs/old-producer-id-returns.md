# A fenced instance came back under its old producer ID

IDs: a lead on `TransactionalId.standing`, 0.5.0 K27
State: fixed; open for an instance whose own ID a failover lost
Found by: a model reading the producers' code, and one that staged it

## How it showed

An instance was fenced by one with another producer ID. After a later failover its abort succeeded, it committed, and the live instance was fenced.

## Cause

The records that a failover loses may have given the live instance a new producer ID: if its entry was still closed from the last flip, or its epochs were nearly used up. Such an entry
admitted every ID that it did not know. Kafka keeps the previous ID only until the next transaction.

## Fix

Each record of a transactional ID now ends with the producer IDs under which an instance was taken over or renewed (`Lineages`). They cross with the entry, and their holders stay fenced.

The first fix read the coordinator's log and the shadows for the change of ID, and failed once compaction had taken it. `FormerProducers` still does that, for changes from before the link or under 0.3.0.
Comparing the IDs was rejected: each broker issues them from a block of its own, so the live instance can hold the lower one.

A record cannot grow for ever, so it keeps 16. A full one may have forgotten any, and so fences every ID that it does not know, even the live instance's. An ID that a failover lost is in no record at all: its holder looks just like the live instance.

## Test

`cases/producers/old_producer_id.py`, with compaction and a restart. `SuccessionTest` models the lineages and lost renewals, and fails without them.
`LineagesTest` has the full one.

## Cost

9 to 145 more bytes in each record of a transactional ID that has been restarted. A producer whose new ID was lost waits for one reading of those logs.
