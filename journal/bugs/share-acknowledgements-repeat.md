# A flip delivered a share group's acknowledged records again

IDs: 0.5.0 K3
State: fixed
Found by: a model reading [the manual's caveats](../caveats-of-the-manual.md)

## How it showed

A member held one record and acknowledged the next. After a planned switchover both came again.

## Cause

Only start offsets crossed, and only once a second.

## Fix

The group's coordinator notes Kafka's state batches beside each start offset, and the new writer installs them with it. On a synchronous link an acknowledgement is answered once that note has crossed, or after 20 s with `REQUEST_TIMED_OUT`.
The note has its start offset's time, so a reset or a cut voids it without a record of its own. A lossy failover drops it, since those records' results may be lost.
On another link's topic the note has that link's generation. It outlasts that link's lossless flips, and a lossy failover has the group's state set anew, since new records take the lost ones' offsets.
The state is read under the leader epoch that Kafka has stored for it. The partition's present one could fence the leader.

## Test

`cases/groups/share_acknowledgements.py`, `share_group_across_links.py` and `ShareStateTest`.

## Cost

On a synchronous link each acknowledgement takes a round trip, also one inside a fetch.
