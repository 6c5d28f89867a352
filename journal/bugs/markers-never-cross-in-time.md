# On a full line a link of some topics never ended its transactions

State: fixed
Found by: a model stressing a synchronous link

## How it showed

Plain writes took 3.6 to 5.4 s on a line of 3 MB/s. A transactional producer in the same partitions made no commit for 53 s, while 144 markers timed out. The link said `zero-loss`.

## Cause

A marker waits 1 s for its receipt, or 5 s on a link of everything, so that it holds up no other transaction's markers. The coordinator repeats it, and Kafka appended the repeat at the log's end.
A full line keeps 2 s of records before that end, so every repeat timed out too.

## Fix

| Option | Verdict |
|---|---|
| A timeout of 30 s | It proved the cause. Unlinked transactions would wait that long behind a linked one |
| Leave out any marker that has no records to end | Under version 1 an empty transaction's marker looks like a repeat, and [the point counts markers](../points-without-a-hold.md) |
| Remember a marker when it times out | That can come after a duplicate's success, and the next transaction's marker would then be left out |
| **Remember it from its append until any answer but a timeout** (`SlowMarkers`) | Chosen. The repeat appends nothing, and Kafka waits for the first one's offset. The timeouts stay |

The memory lasts for one leader epoch. A new leader, or a new coordinator's marker, appends once more.

Other waits that time out and begin afresh: an idempotent write's retry already waits for its first offset. The coordinators' logs have a connection of their own on a busy line, and queue behind no records.

## Test

`logs/slow_is_not_lost.py` and `SlowMarkersTest`.
