# A clone served a file that the standby had truncated

IDs: 0.5.0 K159
State: fixed, unless the clone's node takes over a second to stop
Found by: the model that built rehearsals

## How it showed

The clone's node ran on for up to 3 s after the truncation.

## Cause

Its broker only looked at the shared files every 3 s.

## Fix

Before Kafka truncates a segment that the clone shares, the broker ends the rehearsal and waits for the node to stop. Waiting without a limit would let a frozen clone stop the standby.

## Test

`platform/rehearsal_ends.py`, which failed before. The slow node has none, and still no test needs the pinned point.

## Cost

One truncation in a rehearsal waits for up to a second.
