# A deletion through a broker without a lease destroys the only whole copy

IDs: suspects-2
State: fixed
Found by: a model that staged the suspicions of a code review

## How it showed

With the line cut, a topic was deleted through a broker that froze for 6 s. Of 110 acknowledged records the writer kept none, and the standby 10.

## Cause

A broker without a lease passed the request on, and trusted the controller to refuse it. The controller had the other brokers' leases.

## Fix

The controller never deletes a linked topic at a client's word. It [stores the deletion](../the-standby-deletes-first.md), and the driver decides whether a copy is kept. In mid-upgrade such a broker answers with a retriable error.

## Test

`cases/links/deleted_through_a_frozen_broker.py`, which fails on 0.5.0. The refusal in mid-upgrade has none.
