# The successor of a kept member starts at the cut, or at the end

IDs: cli-5, 0.5.0 K21, 0.5.0 K22
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing clients and connectors

## How it showed

A `latest` group began on a healthy link, and 100 records crossed. Its member handled ten, its first commit was lost, and it died with its region. Then 20 records were written to the new writer. Both group protocols did the same:

| The application is started again | Result |
|---|---|
| At once | It gets the 20 new records before the 90 older ones. Only its first commit sends it back |
| After 5.5 minutes | It gets none of the 110 |
| At either time, where the commit had crossed or the member was static | It gets all 110, in order |

This is what is left of K2.

## Cause

A group without an offset keeps its members at a failover, so its noted start becomes `KEPT`. Whoever asked under such a note got the cut, not the noted start, and nothing after five minutes.

## Fix

A promotion awaits each member that holds a start (`CarriedMembers`). If it goes before it has been heard, its start is owed like a dismissed member's, for `offsets.retention.minutes`.
One that took a position less than five minutes before the loss counts as heard only from five minutes on, so that it has time to commit again. Until then whoever takes its partition is led to its start.
The first version did that however old the start was, and a group that never commits read its whole run again at each eager rebalance (bgrp-2, found by a model testing the fix).
The same mistake dropped the start of a group that had emptied while its first commit still waited. A failover now owes every start whose members it does not keep.

A start's age alone misjudged both ways. A group that never commits read its whole run again if a member died with the region. And one that had waited long on a quiet topic, and then lost its first commit, skipped at its next restart.
Now each broker of the standby also keeps its copies' ends from five minutes before the loss (`EarlierEnds`). A member that had records by then and no commit is taken never to commit, and any other keeps its start (`Place.narrowed`).
A dismissed member that comes back keeps its start in any case, since it may be far behind.

Left over: five minutes after the failover, a kept member that has not committed again is taken never to commit. If it had lost its only commit, a restart skips what is written while it is down.
Leading it back for longer would have every group that never commits read again at each rebalance.

## Test

`cases/groups/kept_members_successor.py`. It stages the start at once. The late start takes seven minutes, and is run by hand with `WAIT=340`.
`by-hand/long_runs.py` takes eight, and `OwedResetsTest`, `EarlierEndsTest` and `NoteTest` check its rules. `by-hand/late_restart.py` is the expected failure.

## Cost

A group that never commits reads up to five and a half minutes again if a member dies with the region. It reads its whole run again if the new leader had not run for that long,
or if its members are librdkafka's classic ones and the outage outlasted their session. One whose first records came within five minutes of the loss reads those again at each rebalance of the next five.
The successor of a dead member that was over five minutes behind, and had no commit that crossed, skips the older records. On one cluster it would skip them all, unless a commit had been made.
