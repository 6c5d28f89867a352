# The successor of a kept member starts at the cut, or at the end

IDs: cli-5
State: open
Found by: a model testing clients and connectors

## How it showed

A `latest` group began on a healthy link, and 100 records crossed. Its member handled ten, its first commit was lost, and it died with its region. Then 20 records were written to the new writer. Both group protocols did the same:

| The application is started again | Result |
|---|---|
| At once | It gets the 20 new records before the 90 older ones. Only its first commit sends it back |
| After 5.5 minutes | It gets none of the 110 |
| At either time, where the commit had crossed or the member was static | It gets all 110, in order |

This is what is left of K2.

## Cause

Read, not confirmed by a change. A group without an offset keeps its members at a failover, so its noted start becomes `KEPT`. `Starts.owed` gives whoever asks under such a note the cut, not the noted start, and nothing after five minutes. `Notes.isNeededStart` drops the note then too.

## Fix

None has been tried yet. The tester's idea: the notes of a kept member that is never heard from should become `OWED`.

## Test

`cases/groups/kept_members_successor.py`, expected to fail. It stages the start at once. The late start takes seven minutes, and has no test.
