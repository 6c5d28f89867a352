# After an accepted loss, a transaction never ended and no switchover could

IDs: record-4
State: fixed
Found by: a model checking records of clients' requests against the promises

## How it showed

The writer lost the end of its transaction log, back into a pipeline's open transaction. Every later switchover paused writes for its whole timeout, and failed.

## Cause

The offsets log had the producer's later epochs and refused the abort marker, which Kafka then gives up. Such a marker counted as written only in linked topics, and only under version 2.

## Fix

It now does in the offsets log too, and under both versions.

## Test

`cases/producers/outdated_marker.py`.

## Cost

None.
