# Group offsets can wait behind records on a slow lane

IDs: K22
State: no bug
Found by: a model testing the system at full size

## How it showed

Once, under overload and before 0.3.0, a failover undid commits that were 5 to 9 s old. That broker's records were up to 21 s behind.

## Cause

[A shadow shares its lane](../lanes.md#a-shadow-on-a-slow-lane) until that lane is congested, or one of its partitions hears of lag.

## Fix

None can help. Since 0.3.0 a commit counts only once all that was acknowledged before it has arrived, or a pipeline would lose results.
The records that a commit queues behind on a lane are just those. On a lane of its own it would arrive sooner, and then wait as long for them.
`safe_offsets_age_ms` shows that wait. The 5 s are promised for a healthy link only.

This is reasoned, and was not run at full size. A commit in a transaction waits only for its own partitions; when it is undone, so are its results.

## Test

`CausesIT.offsetsAndDeletionsWaitBehindAStalledPartitionAndThenFollow` has the commit arrive, and wait.
