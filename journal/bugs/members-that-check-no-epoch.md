# Python members read their topic again from 0 after a lossy failover

IDs: libs-2, owners-1
State: fixed for members with a `client.id` of their own; open for the others
Found by: a model testing clients and connectors

## How it showed

8 of 8 members of aiokafka and kafka-python with `earliest` began again at offset 0. One group got 21,470 records again.

## Cause

They fetch past the cut before they hear of their dismissal, and are told that this is out of range. `OldPositions` held only Java's fetches.

## Fix

It holds those of every client but librdkafka, which is held at its check.

**Cost:** a consumer that shares its client ID with a dead member can wait for that member's session. One run showed 6 s, and none on 0.5.0.

**Left:** a model testing this fix left out the client IDs, and 6 and 11 of 16 members began too early or too late. The first namesake that joins again frees all the others, since a leader cannot tell them apart.

## Test

`cases/groups/members_without_epochs.py`, which fails on 0.5.0. `namesakes_without_epochs.py` is the expected failure.
