# Python members read their topic again from 0 after a lossy failover

IDs: libs-2, owners-1; keeps-6, in a form of the fix
State: fixed; open for namesakes that come late
Found by: a model testing clients and connectors

## How it showed

8 of 8 members of aiokafka and kafka-python with `earliest` began again at offset 0. One group got 21,470 records again.

## Cause

They fetch past the cut before they hear of their dismissal, and are told that this is out of range. `OldPositions` held only Java's fetches.

## Fix

It holds those of every client but librdkafka, which is held at its check.

**Cost:** a consumer that shares its client ID with a dead member can wait for that member's session. One run showed 6 s, and none on 0.5.0.

A model testing this fix left out the client IDs, and 6 and 11 of 16 members began too early or too late (owners-1). The first namesake that joined again freed all the others.

A leader can tell them apart after all. A member that has joined again resumes at or below the cut, and one that has not fetches past it. So under a shared ID only a connection that has fetched at or below the cut goes on.
The coordinator also counts a group's namesakes, where the first to join stood for all.

With three brokers a side, 2 of 16 members then still began at offset 0. A broker publishes its new view before it tells its components, and the fetches that wait for the opening are let in within 2 ms.
`OldPositions` had yet to hear of the failover, and so had `StaleDeletions`. Both now look at the view for each request (`NoticedFailovers`).
In a build that widened that moment to 700 ms, 11 of 16 failed before this and none after.

At first that lasted for the dismissed members' sessions. A model testing it found that a sound member, which began past the cut under a dead one's client ID, got nothing for over 30 s. It now lasts 15 s from the opening.

**Cost:** such a member waits for the rest of those 15 s.

**Left:** a namesake that first reaches the new writer later, as from a silent region, fetches at its old position as before. 14 of 16 did, which were frozen until 20 s after the failover. They read out of order, and skipped nothing.
One attempt counted the 15 s from each connection's first fetch that names no epoch. 15 of 16 still failed. By reading, a dismissed member is listed only for its session, which had run out, so a client ID of its own would not help either.
To list it for longer would hold up every sound successor of that name.

## Test

`cases/groups/members_without_epochs.py`, which fails on 0.5.0, and `namesakes_without_epochs.py`, which was the expected failure. `OldPositionsTest` has the early request. `by-hand/late_namesakes.py` is expected to fail.
