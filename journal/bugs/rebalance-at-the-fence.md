## Cause

Kafka stores a classic group's members only when a rebalance ends, and the fence keeps that from happening. So the new writer has the last complete generation, and waits a session for the member that left.
On stock Kafka 4.4.0, a member waited 45 s too when its coordinator restarted in such a rebalance.

## Fix

Once fenced, each coordinator writes who is still in each classic group that is rebalancing (`Departures`). The new writer ends the others' sessions at once, which begins the rebalance again.

## Test

`cases/groups/leave_at_the_fence.py`. One of its groups is held in its rebalance, so that part is no race.

## Cost

Two records for each such group at a switchover.
