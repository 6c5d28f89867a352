# Python members read their topic again from 0 after a lossy failover

IDs: libs-2
State: fixed
Found by: a model testing clients and connectors

## How it showed

8 of 8 members of aiokafka and kafka-python with `earliest` began again at offset 0. One group got 21,470 records again.

## Cause

They fetch past the cut before they hear of their dismissal, and are told that this is out of range. `OldPositions` held only Java's fetches.

## Fix

It holds those of every client but librdkafka, which is held at its check.

**Cost:** a consumer that shares its client ID with a dead member can wait for that member's session.

## Test

`cases/groups/members_without_epochs.py`, which fails on 0.5.0.
