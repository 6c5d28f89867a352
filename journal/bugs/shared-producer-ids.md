# A standby's idle producer kept an ID that the writer had issued too

IDs: K24
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

Staged: a transactional producer without a connection at `link create` went on with its old ID.

## Cause

`link create` finds such producers by their connections.

## Fix

It now also fences the standby's idle transactional IDs of the old range (`SharedIds`), unless a broker runs an earlier release.

Still open: nothing shows an idle producer without transactions, [and no answer gives it a new ID](../what-no-answer-can-tell.md). Its batches are never taken for the other's
retry, but its sends can fail. A former partner with the same range, 1 in 8 million, is not detected, and the floor for a restored cluster was not staged.

## Test

`cases/producers/standbys_own_ids.py`, for the part that is fixed; `shared_producer_id.py` beside it, expected to fail, for the idle producer.

## Cost

Such a producer must be restarted. `link create` needs a leader for each partition of the standby's transaction log.
