# A restored topic lacked the offsets of groups that do not cross

IDs: admin-4, in part
State: fixed; open for share groups that do not cross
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

**Left:** a share group that does not cross has no offsets in either log, and Kafka deletes its state with the topic. No fix was built. By reading:

| Way | What stands in it |
|---|---|
| Save its state before the deletion | Both clusters' deletions would wait for every group coordinator and share coordinator, or lose the state when one is silent. And the state can be given back only under the new topic's ID, when members may already have begun; `ShareStarts` closes that gap only for groups that cross |
| Read it from `__share_group_state` afterwards, as consumer offsets are | It needs no wait, and looks best. It needs a replay of snapshots and updates, and the same way to give it back |
| Begin such groups at the start of a restored topic | Nothing is skipped, but every acknowledged record is delivered again |

## Test

`cases/groups/restored_topic_of_own_groups.py`, which failed before the fix. `by-hand/restore_without_own_groups.py` is expected to fail for what is left.

## Cost

The standby reads its own offsets log once for each batch of deletions. A restore waits up to 10 s for a silent peer. The note of a kept copy has a new field, `apart`.
