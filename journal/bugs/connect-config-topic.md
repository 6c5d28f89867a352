# Exactly-once Connect could not write its config after a failover

IDs: K40
State: fixed
Found by: a model testing producers, transactions and Streams

## How it showed

After one failed request to restart a connector, every later change failed for lack of write privileges.

## Cause

The leader's first transaction must abort. It then closes its producer, and after that request makes another only when its group rebalances.

## Fix

`ConnectLeaders` rebalances the group once a request of `connect-cluster-GROUP` has been refused. The options are in [what-no-answer-can-tell.md](../what-no-answer-can-tell.md).

## Test

`cases/producers/stale_requests.py` stages the worker and its producer with single requests, since the build has no Connect. A real worker took changes again, in one run.

## Cost

One rebalance. The first request still fails.
