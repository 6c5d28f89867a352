# `lost` and replay left out acknowledged commits of transaction version 1

IDs: history-7
State: fixed
Found by: a model testing random load

## How it showed

After 4 of 18 ordinary failovers `lost` was incomplete, and lacked commits whose marker had not been written. A producer that had a transaction open was never replayed.
`--transactions open` could commit half of a transaction.

## Cause

Records without a marker may be of the last transaction, or of an earlier one whose marker a power failure took. Nothing could rule that out.

## Fix

[Now something can](unseen-power-failure.md). Without a power failure, such records have the outcome of their producer's last transaction. With one, both the marked and the
unmarked part are refused. The refused 0.4.0 compared the times of markers instead, which depends on the brokers' clocks.

## Test

`cases/replay/version_1_commits.py`, `unseen_power_loss.py` and `LostTransactionsTest`.

## Cost

A field in the rejoin's notes. What 0.3.0 saved is judged as before.
