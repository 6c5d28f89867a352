# `link delete` in a first copy left halves of transactions

IDs: tools-2
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

The former standby showed 20 committed debits and none of their credits. The command warned of nothing.

## Cause

Without a recovery point, the cut keeps all that earlier generations wrote, as far as it has arrived.

## Fix

The deletion needs `--accept-loss` while the standby has no whole copy and holds any commit marker. Cutting each log at its first marker would have been whole, but would move nearly all of what may be the only copy to quarantine.

## Cost

One more flag, only where the topics have transactions.

## Test

`links/deletion_spoils_no_copy.py`.

## Left

A writer that does not hear its standby, or whose standby runs release 0.5.0, cannot ask.
