# Members that ran before the link had no noted start

IDs: cli2-6, 0.5.0 K17
State: fixed
Found by: a model testing clients

## How it showed

A `latest` member had no offset in a quiet partition when the link was created. Later 50 records crossed there while it was busy, and the writer died. It was sent to the cut, and skipped them all, in 3 of 3 runs.

## Cause

The writer noted [a start](members-without-offsets.md) only when it answered a member's request for offsets, and a running member asks no more.
By reading, the same held after `link alter` had added a group or topic, and after an upgrade from 0.3.0.

## Fix

Whenever the links' settings change, or a coordinator is loaded, the writer notes the present end of each partition that a member holds without an offset or a start (`RunningMembers`).
It waits while groups return from a failover, since those are owed an earlier place.

Nobody knows where such a member really began. If it was behind at that moment, and committed nothing there before a failover, it skipped what it had yet to read below the noted end (K17).
The brokers hold the same for a member that began before those records as for one that began after them, but for timestamps, which producers choose. So a lossy failover now leads both to the log's start.

To note the log's start at once was dropped by reasoning: a switchover also leads back the successor of a member that stops in it, and would hand it old records. So the end is still noted, with a second note that it only stands in.
Starts that 0.5.0 noted have none, and stay as they were until their members are restarted.

## Test

`cases/groups/start_from_before_the_link.py` shows that such a member keeps its start at a lossless flip.

`cases/groups/members_before_the_link.py`. It used to ask that no older record is given, which no broker can tell from this skip.

## Cost

One call to each leader and one write for each coordinator, at such a change.
After a lossy failover, such a member gets the records from before it began, in the partitions where it has never committed, as far as retention has left any.
