# A dismissed member that seeks reads out of order until its next heartbeat

IDs: cli-9, 0.5.0 K32
State: fixed for members with a `client.id` of their own; open for the others
Found by: a model testing clients and connectors

## How it showed

At a failover a Spring Kafka 4.0.0 listener's commit failed, and the default error handler sought back to the failed record. With the cut at 95, it sought to 117, was out of range, and was reset to the end, 101.
The listener got 101 ten times and then 102. Two seconds later it was fenced, and went back to 95. No record stayed skipped.

It showed in 3 of 5 runs, for record listeners only with `group.protocol=consumer`. Transactional containers of both protocols got records out of order too, and their results stayed exactly once.
Ten failures are Spring's default limit, so a sound record may also reach its recoverer. That was not checked.

## Cause

Read in the client's log. A seek drops the leader epoch, so nothing finds the truncation. The new writer serves fetches before the member has heard of its dismissal, and under the consumer protocol a refused commit does not end the membership.

## Fix

A dismissed Java member of the consumer protocol hears of that from its heartbeat first. Until then its commits get a retriable error, so `commitSync` fails only once the member has stopped fetching (`Returns.awaitsHeartbeat`).

A seek can also follow a listener's own failure, a failed `commitAsync` or an aborted transaction, and the coordinator is not asked first. So each coordinator lists the client IDs and topics of the members
that it has dismissed, until they join again or their sessions would have run out (`AwayMembers`). A leader refuses their fetches past the cut, with a retriable error (`OldPositions`).

The list is not durable, and is lost if the coordinator moves.
At first a member that died with its region held up every consumer of its client ID and topic, for 42 to 129 s (bgrp3-3, found by a model testing the fix).
Now librdkafka's default ID is never listed, and neither is one that a kept member has, or under which anyone has joined any group. Under such a shared ID, [a connection goes on](members-that-check-no-epoch.md) once it has fetched at or below the cut.
A member may do that as it finds the truncation, and seek afterwards. librdkafka's fetches were at first not held at all.

A fetch that waited for the list also met `OldBuffers` twice, which left a paused consumer fenced for good (bgrp3-4, found by the same model). `OldPositions` now comes first.

## Test

`cases/groups/before_the_next_heartbeat.py`. One Java member seeks as Spring does, and one without a commit. They heartbeat every 40 s to widen the race. The new log is longer than their positions, so they need no reset.
The case also shows [an error in the same interval](committed-throws-after-dismissal.md), and its failure names each by itself.
It is expected to fail, as a race, for a librdkafka member that seeks under the default ID.

## Cost

That `commitSync` waits for up to one heartbeat interval, and `commitAsync` fails as retriable meanwhile.
A consumer that uses `assign()`, with a dead member's own client ID and topic, waits for that member's session unless some member of that ID joins.
