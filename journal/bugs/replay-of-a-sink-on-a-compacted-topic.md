# A sink's transaction is not replayed if one of its keys has a later value

IDs: conn-1
State: fixed
Found by: a model testing clients and connectors

## How it showed

A lossless failover aborted a sink's finished transaction of 100 keys in a compacted topic. The sink went on, and updated one of them.
The manual's replay then wrote none of the 100, and exited with 0. `--overwrite-newer`, which it advised, put the old value over the later one.

## Cause

A transaction with one superseded key was left out whole, and superseded records never failed a replay.

## Fix

A sink goes on as if its transaction had committed. So in an open transaction, which only the operator's word makes a sink's, a key's later committed value stands for its record, and the rest is written.
The topic then has what compaction would have left of the original order. A key whose later value is still open, or may have been compacted away, still keeps the whole transaction out.

A lost transaction that had committed stays out whole: its application wrote the later value without it, so the rest would be half of a transfer. The replay now exits with 1 unless every key of it has a later value.

A flag for writing the rest of any transaction was rejected, since no flag may replay part of one. Writing the later values again on top would have doubled an application's records.

## Test

`replay/sinks_that_went_on.py`. Without the fix, 99 keys lacked their last value. `ReconciliationIT` had required status 0 for a committed transaction that stays out, and now requires 1.
