# A replay wrote a transaction without its deleted start

IDs: hist2-4
State: fixed
Found by: a model testing `lost` and replay

## How it showed

A transaction's debit crossed, was deleted on the writer behind a cut line, and its credit and commit were lost. `lost` was complete with one record of two, and the replay wrote the credit alone.

## Cause

`DeleteRecords` leaves no producer snapshot at the log's start, so the rejoin could not see that the transaction was open at the cut.

## Fix

The failover's report has where each open transaction began. If one of them committed and its saved part begins later, `lost` is incomplete and the replay leaves its producer out.
[Without that report](skip-peer-hides-a-tear.md) it is left out too.

## Test

`cases/replay/old_writers_logs.py`.

## Cost

A first record that compaction took counts too.
