# A deletion that followed a lost commit was repeated on the new writer

IDs: apps-1, 0.5.0 K23
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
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

Two more were staged later: a deletion after the five minutes, and one by a group of which nothing had crossed. Only a client that outlived the failover can send either, and it comes through a following listener.
So there a deletion needs a group that has reached its offset, unless its connection has listed offsets on the new writer. That holds for five minutes, and then while a group has yet to read past the cut.
On a direct listener a group without an offset no longer holds up a deletion, so an operator has a way on.

After the five minutes, another group that had got as far at first let it pass. Now a group whose offset has yet to pass the cut holds it up regardless.
At first one without an offset did too. By reading, a dead reader that never commits could then hold up deletions after Kafka had removed its group, so that was undone.

That left K23: a stale deletion passed if its own group had no offset there, and another had reached its offset or the five minutes were over.
The request names no group, so it is the same as the other group's sound deletion. Both are now refused, with no limit in time. Only Streams' purge names its group, by its topic.

Two narrower rules were dropped by reasoning. One passes a deletion that equals a commit made since the failover, but two groups at the end of a quiet log have the same offset.
The other passes a client's second, different deletion, but one that deletes with a delay has several stale ones.

At first the refusal ended with the next flip, which replaces the cuts. Now the leader asks a coordinator for the last lossy failover, once in each generation, and finds that cut in its own epochs.

**Left:** the refusal ends with the link, and once the log's start has passed the cut. After the next flip it also ends where the start is at the cut, since the epochs give the same answer for both.
To refuse there too would stop every sound deletion for good. A connection that has listed offsets has only the five minutes' rule.

## Test

`cases/groups/degraded_link_fails_over.py`, which failed for this before the fix, and `cases/producers/stale_requests.py`. The tester's Streams application made all 1,000 results, in one run.
`by-hand/late_deletion.py` has the five minutes, with a restart, and `StaleDeletionsTest` the rules. `cases/flips/limits_of_a_lossy_failover.py` is expected to fail for a log that starts at its cut, and `by-hand/past_five_minutes.py` for a connection that has listed offsets.

## Cost

Such deletions take one call to each coordinator, and wait for one that is offline. So does a broker's first deletion through a following listener after any flip, for one coordinator. An operator cannot delete unread records up to an offset in those five minutes.
A sound application that deletes through a following listener, and never lists offsets, is refused until an operator has deleted past the cut. `check` names its partitions.
