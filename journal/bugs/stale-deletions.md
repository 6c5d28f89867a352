# A deletion that followed a lost commit was repeated on the new writer

IDs: apps-1
State: fixed
Found by: a model testing applications and frameworks

## How it showed

Kafka Streams' routine purge reached the new writer with the offset that it had committed on the old one. 451 of 500 results were never made.

## Cause

The mirror holds a deletion back until the commit before it has crossed, but nothing judged the client's own retry.

## Fix

`StaleDeletions` asks the group coordinators first. For five minutes after a failover no deletion up to an offset may pass a group's. Streams' purge
must have been reached by its own group for the whole generation, since a stopped thread may send it at any time.

Another application's deletion still passes if it comes later than that, if its group's first commit there was lost, or once the link is deleted.

## Test

`cases/producers/stale_requests.py`. The tester's Streams application then made all 1,000 results, in one run.

## Cost

Such deletions take one call to each coordinator, and wait for one that is offline. An operator cannot delete unread records up to an offset in those five minutes.
