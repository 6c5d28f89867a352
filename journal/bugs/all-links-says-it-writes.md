# `--all-links` said "goes on writing" of a link without a lease

State: fixed
IDs: auto-2
Found by: a model testing automatic failover and several links

## How it showed

`failover --all-links` exited 0 on a cluster that refused that link's writes.

## Cause

Any refusal counted as "unchanged" if the stored phase was the writer's.

## Fix

The command asks for the link's status, and fails with the remedy of `no-lease`.

## Test

`cases/flips/all_sites_apart.py`.

## Cost

By reading, not measured: one more call for each link that the cluster already writes. The command exits with 1 where b2c90192 gave 0.
