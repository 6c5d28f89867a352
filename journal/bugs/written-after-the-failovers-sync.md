# A loss of power just after a lossless failover tore a commit, and stopped share groups

IDs: record-1, record-2
State: fixed; open for version 1 offsets if the failover came within a moment of a switchover
Found by: a model checking records of clients' requests against the promises

## How it showed

The new writer lost power within 30 s. Of a commit that the old writer had confirmed, 5 of 10 parts were aborted as hanging. In another run 4 of 30 share groups had no state, and their members got only errors.

## Cause

The failover syncs its logs before it opens. The markers of decided commits come later, and so does the share groups' state. The loss could take those and spare the records that call them done.

## Fix

The promotion stores which parts its coordinators are about to commit (`Outcomes`), and a leader that has lost such a marker [writes it again](../lost-markers.md). Syncing the markers instead would leave a window.
At first that took any part which the decision listed, and `UncrossedAddingIT` caught it committing the producer's next transaction. The epoch must match too.
Every broker syncs `__share_group_state` before the crossed state counts as in force. Installing again whenever Kafka's state looks old could not tell that from an operator's reset.

That left the offsets, which the stored outcomes do not name. Once staged, it went wrong both ways: the producer's next abort took a commit's offset with it, and its next commit took in an offset that the failover had aborted.
The transaction log's shadow is synced before the opening, and stays until the next flip. So offsets that precede the group coordinator's mark now end as that shadow shows (`CarriedOffsets`), and nothing new is stored.
A [stale shadow](../stale-shadows.md) shows nothing. Such offsets are judged as [any version 1 part](../lost-markers.md#left) is after a loss of power.

A broker that takes over 3 s for that sync is not waited for. What a share group acknowledges later is as safe from a loss of power as in Kafka alone.

## Test

`cases/producers/power_loss_after_a_lossless_failover.py`. Both of its offsets were wrong before.

## Cost

Share groups wait for one more sync after a flip. The stored outcomes name each part of a commit that was under way.
