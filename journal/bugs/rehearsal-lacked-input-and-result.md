# A rehearsal lacked both an input and its result

IDs: a lead of platform
State: fixed
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

A pipeline commits each result, and then deletes the input. In one rehearsal of ten, the clone's inputs began past its last result.

## Cause

The cuts came from the pinned point, and the log starts from the live logs, which follow later points.

## Fix

Each broker notes its logs' starts before the point is chosen.

## Test

`cases/platform/rehearsal_under_deletions.py` stalls the broker's reads of the clone's terms. Without the fix 19 inputs had no result. Eight rehearsals among 900 partitions did not show it, nor did a stall of the first read alone, which comes before the point.

## Left

A whole segment that retention removes in between is still missing.
