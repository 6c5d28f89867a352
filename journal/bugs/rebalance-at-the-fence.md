# A member that is rebalancing at a switchover's fence stalls

IDs: none
State: fixed
Found by: a model writing the test for [a fix's regression](take-back-expels.md)

## How it showed

In each of 24 librdkafka groups of two, one member stopped just before a switchover. In 2 of 6 runs one of those that stayed read nothing for the 30 s that were watched. Before that fix it was 1 of 6.

## Cause

Kafka stores a classic group's members only when a rebalance ends, and the fence keeps that from happening. So the new writer has the last complete generation, and waits a session for the member that left.
On stock Kafka 4.4.0, a member waited 45 s too when its coordinator restarted in such a rebalance.

## Fix

Once fenced, each coordinator writes who is still in each classic group that is rebalancing (`Departures`). The new writer ends the others' sessions at once, which begins the rebalance again.

## Test

`cases/groups/leave_at_the_fence.py`. One of its groups is held in its rebalance, so that part is no race.

## Cost

Two records for each such group at a switchover.
