# `link replace-standby --standby` ignored the addresses of a restored standby

IDs: ops-7
State: fixed
Found by: a model testing the operator's tools

## How it showed

The command exited 0, the writer went on dialling the old address, and a switchover ran out of time.

## Cause

It did nothing at all if the cluster had the link from its backup.

## Fix

It stores the addresses at which it found that cluster.

## Test

`LastResortTest`.

## Cost

None.
