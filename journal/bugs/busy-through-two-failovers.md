# A `latest` member that was busy through two failovers skipped what was written between them

IDs: cli5-4, bgrp6-1, 0.5.0 K20
State: fixed
Found by: a model testing clients and connectors

## How it showed

Its start had not crossed, and it did not poll from before one failover until after the next. It skipped 100 of 100 records.

## Cause

A returning member without a start was taken to have begun within the last loss.

## Fix

A failover's mark also names the one before it, if that was under five minutes earlier. Such a member is led back to that one's cut (`Failover.firstMissed`).
The leader has no earlier ends of that generation, so records that it had yet to read below that cut were still skipped. So were those before the second of three such failovers.
Now the mark names the first of the whole run, and a leader without earlier ends gives [the log's start](members-without-offsets.md).

At first that also left `by_duration` with no time to count back from, and such a member skipped 100 of 100 (bgrp6-1, found by a model testing the fix). It counts from the last loss again.

## Test

`by-hand/busy_through_two_failovers.py` and `by_duration_second_failover.py`. `NoteTest` has the run of failovers, and `cases/groups/unknown_starts.py` a leader without earlier ends.
`by-hand/unread_through_two_failovers.py` has unread records below the first of two cuts. On 0.5.0 both its members skip all 50.

## Cost

Such a member reads the whole log, also if it began within the second loss.
