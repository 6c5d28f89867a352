# An isolated writer kept a share consumer for 20 s after the failover

IDs: conn-4
State: fixed
Found by: a model testing clients and connectors

## How it showed

A member acknowledged just after its writer was isolated, and was served again 19.5 s after the failover had ended.

## Cause

[The wait for the standby](share-acknowledgements-repeat.md) did not look at the lease. Its answer then failed the whole request, which Java repeats at the same broker.

## Fix

The wait ends within half a second of the lease, and a withdrawn answer has an error for each partition.
A request that is refused before it has any effect still fails as a whole, so that it succeeds if the writer goes on. At a switchover that can hold `commitSync` for a few seconds.

## Test

`cases/groups/share_acknowledgements.py`.

## Cost

None.
