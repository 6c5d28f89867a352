# A topic that had moved to another link had no cut

State: fixed
Found by: a model reading its own design

## How it showed

By reading. After a flip and a move, a writer's replica that led with a disk from before that flip was not checked against the cut, so [a dropped suffix could come back](writers-old-disk.md).
And settings that the topic had inherited from the other cluster's defaults crossed back as if someone had set them. No release has moves.

## Cause

The cuts and the inherited defaults stayed with the link that had flipped, and a merge deleted them.

## Fix

The batch that gives the writer's link the topics also stores their part of both, as `MovedCuts`. Elections, the doubt of a short log, a log's description and the catalog read it. The rules about groups do not.

## Test

`MovedCutsTest` for what is carried. `by-hand/old_disk_after_a_move.py` has not run yet.

## Cost

By reading: a move's last batch on a promoted writer grows by a position for each moved partition.
