# After a flip, a transaction coordinator of the new writer loads for ever

IDs: drill-1; perhaps 0.5.0 K92 and K100
State: fixed
Found by: a model that added neighbours to the drill, in that profile's first run

## How it showed

A switchover with no fault succeeded. One linked producer and one unlinked pipeline of the new writer then committed nothing until the run ended, minutes later. They shared a partition of `__transaction_state`.
Its leader had logged `Uncaught exception in scheduled task 'load-txns-for-partition-...'`, for a transaction that already had a pending state. The machine's load was 130 on 32 cores.

## Cause

Kafka puts a loaded log in its cache, then resumes the decided transactions in it, and only then stops counting it as loading. It holds one lock throughout.
The settlement read the cache without that lock, and installed a decided transaction while Kafka was still going through the entries. Kafka resumed it a second time, which throws.
The log then answered every producer with "loading" until its next election, while the settlement took it for loaded and went on.

0.5.0 has the same code. Whether this caused the pipelines that stopped in its drills is not known, since their logs are gone.

## Fix

`LoadedTransactions` is the only way to the cache, and takes Kafka's lock. The recovery point already did; the settlement and the producers' notes did not. It costs one read lock for each look.

## Test

`ShardTest` holds the lock as a load does, and failed without the fix. `ArchitectureTest` lets no other class reach the cache.
