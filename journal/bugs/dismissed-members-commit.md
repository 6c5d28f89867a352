# A dismissed member's commit was stored

IDs: history-1
State: fixed
Found by: a model testing random load and faults

## How it showed

A Java pipeline with `group.protocol=consumer` was at work through a failover, and then committed past lost results. 30 of 100 inputs never got one.

## Cause

That client is fenced, and joins again, in the background. Its commit then comes with no member epoch, or with a new and valid one.

## Fix

The coordinator notes each member that it turns away, and refuses its commits until it has fetched its offsets. The note is in the offsets log, so it outlasts the coordinator.
Refusing only epoch -1 was tried, and missed a client without a listener. Believing a commit with a new leader epoch was dropped by reasoning: a member can read new records before it hears of its dismissal.

## Test

`cases/groups/busy_pipelines.py`.

## Cost

A member that seeks by itself and never fetches its offsets is refused for five minutes, or for its `max.poll.interval.ms` if that is longer.
