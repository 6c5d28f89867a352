# `verify` and `lost` did not find a cluster that had left the link's addresses

IDs: none
State: fixed
Found by: a model reading the code of the commands

## How it showed

With the broker at the link's only address down, mirroring went on, but `verify` failed and `lost` said that the other cluster does not answer. A replay and the console dialled the same.

## Cause

Brokers learn the other cluster's addresses. The commands knew only those of the link.

## Fix

They ask their cluster for the learned ones, and try all.

## Test

`ConnectionsIT`.

## Cost

One more call in each of these commands.
