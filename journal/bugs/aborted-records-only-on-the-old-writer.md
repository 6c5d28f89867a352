# A Flink sink's checkpointed records were lost with the old writer's disks

IDs: 0.5.0 apps-2, K2, conn-5
State: fixed; after a lossy failover, for what had crossed
Found by: a model testing applications and frameworks

## How it showed

After a lossless failover the old region came back on empty disks. 50 of 100 inputs had no result, and neither quarantine had them, although they were in the new writer's log.

## Cause

Only the old writer saved an aborted transaction's records, at its rejoin.

## Fix

After a lossless failover each leader of the new writer saves the transactions that began before its cut and were aborted after it (`AbortedParts`). It reads them from the log's own index, so a later leader finds the same. Until then no replica of that log compacts or expires; that hold is not staged.
A replay takes a transaction for whole only if the failover's report lists no other part. Copies carry their originals' names, so the old writer's later replay writes nothing twice.
`switchover --abort-open-transactions` advised the same replay and saved nothing (conn-5, found by a model testing clients and connectors). It now saves them too.

After a lossy failover the new writer cannot tell whether it has all of a transaction, or how that ended. It saves its parts all the same, as ranges that only `export --partial` and `purge` see.
Listing them as usual would have changed the exports and exit statuses that scripts get from a new writer, and a replay could only refuse them. Retention does not wait for that save, which takes a second.

## Test

`cases/replay/from_the_survivor.py`, whose last step is the lossy failover. By hand, with Flink 2.2.1 and a wiped region, each of 100 inputs had one result.

## Cost

Compaction and retention of a partition wait until its old transactions have ended and are saved. The records stay in quarantine until they are purged.
