# An instance that had started on the standby outranked its successor at a flip

IDs: a lead on `TransactionFence.mayBelong`
State: fixed
Found by: a model testing producers and transactions, from the code

## How it showed

With a link of some topics, an instance started on the standby's direct listener, and its successor worked on the writer. After a switchover the repeat of the successor's visible commit failed with `INVALID_PRODUCER_ID_MAPPING`, and the first instance could go on.

## Cause

A start names no topic, so such a standby must allow it. Its entry had no mark, and settling left every unmarked entry alone as being in use.

## Fix

An entry that shows only a start yields to a later transaction of the flipping link. "Later" goes by the two clusters' clocks, since nothing else orders the two.
If the stray start is the later one, it still wins, as on one cluster.

## Test

`cases/producers/start_on_the_standby.py`, in both transaction versions.

## Cost

None.
