# A restored topic lacked the offsets of groups that do not cross

IDs: admin-4, in part
State: fixed
Found by: a model testing the operator's tools

## How it showed

One group read only the standby, and another was excluded from the link. Their topic was deleted and restored. Both had lost their offsets, with no word, while a mirrored group kept its own.

## Cause

The offsets were collected only from the shadow, only for linked groups, and were restored only on the cluster that kept the copy.

## Fix

A standby also collects its own groups' offsets from its own log, and the excluded groups' from the shadow. A restore sets the first kind.
If the topic will cross, it then calls the other cluster, which sets the offsets of its own groups: from the call, or from its own kept copy.
A group that Kafka has removed meanwhile is marked as that cluster's own again, or it would come back as a mirrored one and have its commits refused.

The call comes after the topic is made. Before it, a restore that failed would leave offsets there for any later topic of that name.
A model testing this fix restored a topic as a cut line healed. The standby had yet to set its copy aside, found none, and answered that all was done. It now waits for that, and fails after 8 s.

If the other cluster does not answer, the restore goes on, since waiting would leave no way to restore after a region is lost. The call is then stored with the link, and the driver repeats it until it is answered (`OwedRestores`).
Such a late call sets only the offsets that a group still lacks. A group that runs there meanwhile can therefore reset first; the command says to keep it stopped. That rule has no test.

## Share groups

One that does not cross has no offsets in either log, and Kafka deletes its state with the topic. It then began at the end of the restored topic, and skipped its backlog.

| Way | Verdict |
|---|---|
| Save its state before the deletion | Both clusters' deletions would wait for every group coordinator and share coordinator. Not built |
| Begin such groups at the start of a restored topic | Every acknowledged record is delivered again, and nobody knows which groups they are. Not built |
| Collect it with the kept copy, and set it at the restore | The other cluster may keep no copy. And it can be set only once the topic exists, when members may have begun. Not built |
| **Each cluster notes its own groups' starts, and the leader looks there** (`DeletedPlaces`) | Chosen. A restored topic's ID follows from the deleted one's, so the restore needs no step and no call |

The leaders of `__share_group_state` read it within a second of a linked topic's deletion. A group that has no state in a restored topic begins at its note, or where the copy's records of that leader epoch end.

**Left,** by reading: only the start is kept, so records that were acknowledged beyond it come again. The note is missing if Kafka prunes that log within the second, or if the log has no leader that saw the deletion within a minute.
It goes with its link, or after twice the retention of deleted topics. The limit at the copy's end has no test.

## Test

`cases/groups/restored_topic_of_own_groups.py`, which failed before the fix. So did `restored_topic_of_own_share_groups.py`, which has a share group on each cluster.

## Cost

The standby reads its own offsets log once for each batch of deletions, and each cluster its share state. A restore waits up to 10 s for a silent peer. The note of a kept copy has a new field, `apart`.
