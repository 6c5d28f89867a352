# A lossy failover tore old commits whose marker the standby had dropped

IDs: moves-1
State: fixed
Found by: a model testing flips, losses of power and moves under load

## How it showed

A commit wrote two topics, of which one allowed unclean elections. The writer lost power, and that topic's marker. The standby followed, and dropped the marker too.
The writer could not write it again, since its coordinator's log was short and closed. The failover that `writer-short` advises was lossy, and aborted that part 13 s before its loss window began.
Under random load, six of six losses of power tore 33 confirmed commits of both versions.

## Cause

A lossy cut aborts whatever is open in a log. The recovery point had passed the commit, so its other parts stayed. Only a lossless failover and the writer asked which markers the standby had dropped.

## Fix

Before it truncates, the standby stores where each dropped commit marker lay (`DroppedMarkers`). A cut commits that transaction if the partition's mark has passed that place, or is of a later epoch.
The same code cuts for `link delete`, and at a marker that the writer has written again and the point does not cover yet. One run by hand kept both commits whole through `link delete`; the other was not staged.
The dry run and a rehearsal's clone agree, and the old writer's rejoin asks the new one, so that `lost` and a replay leave the commit alone.

| Other way | Why not |
|---|---|
| Commit every dropped marker's transaction | One beyond the point is aborted in its other partitions |
| Read the history of truncations | It lacks the marker's place, and a cut must not wait for the history |

It is still aborted if its producer has written to that partition since, or after an accepted restore, which gives up the rest of such commits.

The remedy said that the failover "keeps all that it has". One such topic makes the whole link's failover lossy, so it now points to the dry run.

## Test

`cases/producers/dropped_marker_at_a_lossy_cut.py`. Before the fix both versions tore, the dry run and the report listed them as aborted, and `lost` counted one. The finder's script passes too, in both modes.
Its random load had 45 such records aborted in seven lossy failovers on an earlier build, and none in three with the fix.
`REHEARSE=1` adds the clone, where both tore too. `DroppedMarkersTest` has the commit beyond the point.

## Cost

One more attachment for each truncation that drops a commit marker. It goes once the point has passed the new marker, or with the next generation.
