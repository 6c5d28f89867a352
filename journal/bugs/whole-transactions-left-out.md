# A replay left out whole transactions behind a torn one

IDs: none
State: fixed for transaction version 2
Found by: a model checking a record of clients' requests under random faults

## How it showed

Two committed transactions of a Java producer were not back after the replays, which exited 1. `lost` listed them, and said that the old writer had deleted the start of a transaction in another topic, which that producer also wrote.

## Cause

One deleted record [held back all](transaction-without-its-start.md) of its producer's transactions. That run's record is gone, so this is taken from its output, and from staging the same.

## Fix

A deletion takes only the start of a log. A version 2 transaction that began after its producer's first marker that is left there is replayed.
Earlier ones stay left out, whole ones too: the logs do not show which of them wrote to what was deleted. Version 1 does not number its transactions.

## Test

`cases/replay/forgotten_producers.py`, `LostTransactionsTest`.

## Cost

None.
