# A dismissed member's commit was stored

IDs: history-1, bgroups-1, 0.5.0 K153
State: fixed
Found by: a model testing random load and faults

## How it showed

A Java pipeline with `group.protocol=consumer` was at work through a failover, and then committed past lost results. 30 of 100 inputs never got one.

## Cause

That client is fenced, and joins again, in the background. Its commit then comes with no member epoch, or with a new and valid one.

## Fix

The coordinator notes each member that it turns away, and refuses its commits until it has fetched its offsets. The note is in the offsets log, so it outlasts the coordinator.
Refusing only epoch -1 was tried, and missed a client without a listener.
That fix refused every commit of a member that seeks in its listener, since it fetches no offsets (bgroups-1, found by a model testing the fix). Taking its new partitions now ends the refusal too.
Java before 4.3 does that in the background, so there a new leader epoch served at first. But a member can read new records before it hears of its dismissal, and then committed past lost results (K153). That exception is gone.

## Test

`cases/groups/busy_pipelines.py`. `degraded_link_fails_over.py` sends such an older client's requests; no Java 4.2 was run.

## Cost

A member on Java before 4.3 that seeks by itself is refused for five minutes, or for its `max.poll.interval.ms` if that is longer.
