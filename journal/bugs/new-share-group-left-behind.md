# A switchover leaves a new share group behind

State: open
Found by: a whole run of the suite, at 99cadfd2

## How it showed

A share group first read two seconds before a switchover of an asynchronous link. The new writer did not list it within a minute. Such a group starts anew by its reset policy, so with `latest` it might skip records; that was not run.

## Cause

A switchover gives share groups one second to have their start offsets noted (`Groups#flush`), and otherwise takes the last note. That step took 1,005 ms, and the old writer's log had no note of this group at all.
It is no rare race: the step ran out in two of the next six runs, and took 843 ms in one that passed. It waits in Kafka's `describeShareGroupAllOffsets`, for a reason that was not traced. It is older than the work on flips: a build of ad4f8bd1 left the group behind too, in its one run.

## Fix

None yet. A group that has no note should hold the final point, up to the switchover's own timeout.

## Test

`cases/groups/own_groups.py` may now fail in this one way, and only if that step took a second or more. Its other checks still run. No second reader has checked that change.
