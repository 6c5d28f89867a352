# A lossy failover did not lead back the groups of another link

State: fixed
Found by: a model reading the design of [one listener for several links](../one-listener-for-several-links.md)

## How it showed

A group of one link read a topic of another through a shared listener, and the topic's link failed over with loss. Stored offsets were lowered to the cuts, but the members were not dismissed. These skipped new records:

- A member whose position had no epoch, as after a seek, or whose library checks nothing.
- A commit without an epoch from such a member, or from a connection that read its group's offsets before the failover.
- A member without an offset that started again with `auto.offset.reset=latest`, since its start was noted only in its own link's topics.

## Cause

`groups.lossy` kept its notes, and judged its members, by the group's link.

## Fix

The groups' link keeps a note for each neighbour: up to which generation it has answered that link's failovers. It crosses with the groups, so nothing depends on the order of two links' flips.

| The groups are | They are dismissed |
|---|---|
| Running where the topic's link is promoted | In the batch that lowers their offsets and writes its mark |
| Promoted there later | In the batch that writes their own link's mark |
| Still running at the old writer | In the batch of its rejoin that lowers their offsets |

- Until a coordinator has settled the failover, it serves no other link's offsets on those topics. Otherwise a commit could land between the lowering and the opening.
- A start is noted in every topic of the listener, under the topic's generation. Where the other cluster writes it, the local copy's end stands in. That is never later, and needs no call across the line.
- A reset that is owed there is passed to the other cluster's replicas. While they cannot be told, the member gets no offsets.
- A commit is judged by its topic's link, also in a cluster that only copies the topic. A connection counts as informed only if it has read the group since that link's failover.

A failover keeps the members of its own groups that have never committed. A neighbour's does not: keeping them is the weaker rule, with [holes of its own](own-positions.md).

## Test

`cases/groups/lossy_failover_beside_a_shared_link.py`.

## Cost

A group that never commits reads its whole run again, as a static member does. A member whose start in another link's topic was lost with its own link's last seconds goes to that log's start, since no sample bounds it.
