# A cut-over that was given up left production fenced

IDs: 0.5.0 platform-3, 0.5.0 K61
State: partly fixed
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

A broker of the source froze as the fence was sent. When it woke it forwarded those requests, after the fence had been lifted. `migrate abort` lifted nothing.

## Cause

The plan was forgotten after one lifting, though a request of unknown outcome was out.

## Fix

Unless one driver had an answer to every request, the plan stays on record. Each round then lifts what has returned: only the fence's own two limits, and denials that bear its mark. Keeping every plan was rejected, since an aborted migration would then lift the fence of another cluster's.

What is left: Kafka cannot refuse a late request. A late fence stops writes for up to a round, and if it is the seal it can make a transaction hang. A late lifting can open the source after a later cut-over.
`migrate status` then fails, but nothing puts the fence back, since an operator may have lifted it. A super user can also still begin a transaction between the drain and the seal.

## Test

`cases/migration/given_up_leaves_no_fence.py`, `reports_are_true.py` for the missing fence, and `CutoverTest`, which fails without the second lifting. `late_lifting.py` is the expected failure for what is left.

## Cost

After such an abort, the cluster watches the source until `migrate forget`.
