# A deletion that followed a lost commit was repeated on the new writer

IDs: apps-1
State: fixed; open for what the README's known issues list
Found by: a model testing applications and frameworks

## How it showed

Kafka Streams' routine purge reached the new writer with the offset that it had committed on the old one. 451 of 500 results were never made.

## Cause

The mirror holds a deletion back until the commit before it has crossed, but nothing judged the client's own retry.

## Fix

`StaleDeletions` asks the group coordinators first. For five minutes after a failover no deletion up to an offset may pass a group's. Streams' purge
must have been reached by its own group for the whole generation, since a stopped thread may send it at any time.

Two mistakes in that were found by reading. A group whose first commit was lost has no offset, so its deletion passed: its [noted start](members-without-offsets.md) now counts too.
And each broker timed the five minutes from when it learnt of the failover, so they began again at a restart. The coordinators now judge by the failover's own time, which is in their marks.

Another application's deletion still passes after five minutes, once the link is deleted, or if nothing of its group had crossed.
The request names no group and no generation, so it is the same as an operator's sound deletion of unread records. To refuse one is to refuse both.

## Test

`cases/producers/stale_requests.py`. The tester's Streams application then made all 1,000 results, in one run.
`StaleDeletionsTest` has the window. In one run by hand, with a restart 150 s after the failover, a deletion was refused at 157 s and passed at 310 s.

## Cost

Such deletions take one call to each coordinator, and wait for one that is offline. An operator cannot delete unread records up to an offset in those five minutes.
