# `committed()` throws a fatal error after a failover

IDs: cli-8
State: fixed
Found by: a model testing clients and connectors

## How it showed

An exactly-once loop on Java 4.4 with `group.protocol=consumer` aborted at a failover, and called `committed()` to seek back, as the manual asks. That threw `UnknownMemberIdException`, which is not retriable. Nothing was lost where the call was repeated.

It is a race. In one run both threads of a pipeline died, in another 5 of 6 pipelines got the error, and a third did not show it. No classic pipeline got it.

## Cause

Read in the code and the client's log. Until a heartbeat tells the member of its dismissal, its OffsetFetch carries the old member ID and epoch. Kafka refuses those once another member has formed the group again, and `GroupGate.beforeFetch` lets that answer pass.
The tester believes that stock Kafka answers an expelled member so too. That was not run.

## Fix

After a failover, an OffsetFetch in the name of an unknown member is answered as anyone's is. Its commits are still refused until it has joined again.
A retriable error was not tried: the member cannot join again before `onPartitionsLost` has run, on the thread that waits in `committed()`.

## Test

`cases/groups/before_the_next_heartbeat.py`. Its member calls `committed()` with no transaction, and heartbeats every 40 s to widen the race.
The case also shows [a seek in the same interval](seek-after-dismissal.md), and its failure names each by itself.

## Cost

None.
