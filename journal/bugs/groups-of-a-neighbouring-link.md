# A lossy failover does not lead back the groups of another link

State: open; fixed for commits that carry an epoch
Found by: a model reading the design of [one listener for several links](../one-listener-for-several-links.md)

## How it shows

A group of one link reads a topic of another through a shared listener, and the topic's link fails over with loss. Stored offsets are lowered to the cuts, but the members are not dismissed.
They depend on their library's own check for a truncation, as after an unclean election. By reading, these skip new records:

- A member whose position has no epoch, as after a seek, or whose library checks nothing.
- A commit without an epoch from such a member, or from a connection that read its group's offsets before the failover.
- A member without an offset that starts again with `auto.offset.reset=latest`, since its start is noted only in its own link's topics.

## Cause

`groups.lossy` keeps its notes, and judges its members, by the group's link. A commit was not judged at all unless that link had been promoted here too.

## Fix

A commit is now judged by its topic's link wherever links share a listener. So one with an epoch from before the failover is lowered to the cut.

Dismissing the members alone would be worse than keeping them: one without an offset would then skip to the end. It needs all of these:

1. `Starts`, `RunningMembers` and `Notes` note a start for every topic that the group's link carries. Its leader may be in the other cluster.
2. The topic's `Settlement` dismisses the neighbours' groups that are live here, and a neighbour's later `Settlement` does not install such members.
3. `Returns`, `Committers` and `OwnPositions` go by the latest failover of any link that the group reads, and not by `Shard#failover`.

## Test

`cases/groups/lossy_failover_beside_a_shared_link.py`, which is only in [a patch](../unfinished/shared-listener-tests.patch), has the commit with an epoch, and a running member of librdkafka. The rest has none.

## Cost

Links share a listener only under an internal setting.
