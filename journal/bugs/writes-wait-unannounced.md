# With `never`, a slow standby stopped commits, and `check` did not say that writes wait

State: fixed
IDs: 0.5.0 K78
Found by: a model reading the project's records

## How it showed

While receipts were over 5 s late, no producer started and no offset was committed. No problem said why.

## Cause

A coordinator's answer that has waited 5 s becomes an error, and nothing bounded what was ahead of it on the line.

## Fix

`check` fails with `writes-wait`. [Writes are held back](../pushing-back.md), so a broker's backlog is 2 s of its line and 2 MiB. A line that needs over 5 s for that can still delay markers so long; that was not run.

## Test

`cases/links/never_means_never.py` for the problem, and `cases/logs/slow_is_not_lost.py` for the backlog.

## Cost

By reading, not measured: `check` fails where it passed on b2c90192. Holding writes back has [its own prices](../pushing-back.md#the-prices).
