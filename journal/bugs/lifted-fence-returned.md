# A cut-over that was given up left production fenced

IDs: 0.5.0 platform-3, 0.5.0 K61
State: fixed, but for the one round that a late request is in force
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

A broker of the source froze as the fence was sent. When it woke it forwarded those requests, after the fence had been lifted. `migrate abort` lifted nothing.

## Cause

The plan was forgotten after one lifting, though a request of unknown outcome was out.

## Fix

Unless one driver had an answer to every request, the plan stays on record. Each round then lifts what has returned: only the fence's own two limits, and denials that bear its mark. Keeping every plan was rejected, since an aborted migration would then lift the fence of another cluster's.

A late lifting could open the source after a later cut-over. Where an earlier plan was still on record, each round now puts the opened fence back, until `migrate forget`.
Doing so always was rejected: an operator who has gone back to the source by hand would be fenced again, also by an upgrade.

The seal was a size limit of 0, which also refused markers. So a super user's transaction that began behind it hung for good, as did any open one under a late seal.
The limit now stays at a marker's 78 bytes, and the topic compresses with gzip. Kafka checks the size again after compressing, no batch is that small with gzip's frame, and markers are never compressed. Markers after the cut do not count as `grown`.

Kafka cannot refuse a late request. So a late fence stops writes, and a late lifting lets them in, for up to a round of 2 to 15 s. `migrate status` lists what got in.

## Test

`cases/migration/given_up_leaves_no_fence.py`, `reports_are_true.py` for the missing fence, and `CutoverTest`, which fails without the second lifting or the second fence.
Without the last two fixes, `late_lifting.py` finds a hanging transaction and an open source. It stands in for the late request by changing the settings itself, and ends as the expected failure for what is left.

## Cost

After such an abort, the cluster watches the source until `migrate forget`. The fence changes a second setting of each topic.
