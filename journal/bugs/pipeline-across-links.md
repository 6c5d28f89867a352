# A plain pipeline from one link to another loses results at a failover

IDs: cli-6, 0.5.0 K24
State: open after a lossy failover
Found by: a model testing clients

## How it showed

A group read a topic of one link and wrote one of another, whose mirror had a backlog. After `failover --all-links` it resumed at its last commit, and 20 of 30 surviving inputs never got a result.

## Cause

A commit waits for what was acknowledged before it only in its group's link. Nothing tells a broker which producers belong to a group, unless they use transactions, and those may not span links.

## Fix

One attempt failed: a commit had to be safe in every link from the same writer. The case then passed, but each link's offsets stood still behind any other's pause or backlog, so a
failover of a healthy link would undo commits without bound (`groups_across_links.py` failed). To leave paused links out would mend that case, but not a backlog.

Nor would it be a whole cure. If only the results' link fails over, the commits are on a writer that goes on, and nothing may take them back.

No rule can serve both cases. A consumer of one link and an unrelated producer of the other send the very requests that this pipeline sends.
For them a healthy link must keep all but its last second of commits, and for the pipeline it must undo them.

So `failover --all-links` only names each link that was over a second behind another. A replay of its quarantine brings the results back.

## Test

`cases/groups/pipeline_across_links.py`, expected to fail once the failover has named the link.

## Cost

None.
