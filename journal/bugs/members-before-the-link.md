# Members that ran before the link had no noted start

IDs: cli2-6
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing clients

## How it showed

A `latest` member had no offset in a quiet partition when the link was created. Later 50 records crossed there while it was busy, and the writer died. It was sent to the cut, and skipped them all, in 3 of 3 runs.

## Cause

The writer noted [a start](members-without-offsets.md) only when it answered a member's request for offsets, and a running member asks no more.
By reading, the same held after `link alter` had added a group or topic, and after an upgrade from 0.3.0.

## Fix

Whenever the links' settings change, or a coordinator is loaded, the writer notes the present end of each partition that a member holds without an offset or a start (`RunningMembers`).
It waits while groups return from a failover, since those are owed an earlier place.

Left over: nobody knows where such a member really began. If it was behind at that moment, and commits nothing there before a failover, it skips what it had yet to read below the noted end.
Noting the log's start would hand every such group days of old records. The brokers hold the same for a member that began before those records as for one that began after them, but for timestamps, which producers choose.

## Test

`cases/groups/members_before_the_link.py`. `cases/groups/unknown_starts.py` is expected to fail.

## Cost

One call to each leader and one write for each coordinator, at such a change.
