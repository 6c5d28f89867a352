# Finding where two logs part

## Problem

A stock follower learns of divergence one epoch at a time, truncating after each answer. A standby must quarantine what it
drops, once and whole, and a dry run must name the range without touching the log. Kafka's answers are also ambiguous:
`OFFSET_OUT_OF_RANGE` can mean retention, divergence or both.

## Choice

A diverging answer or an error only ends the fetch. The standby then asks for the source's whole epoch history, one call for
each broker, and `Alignment` decides in one step. First copies, unclean elections, rejoins, gaps and copying again all take
that path. It costs two more round trips after a leader change. A property test compares it with a record-by-record
comparison after random unclean elections.

Epochs alone were not enough in three cases:

- **Retention on the new writer erases the history.** The old writer's suffix then looks like a gap, and would vanish
  without quarantine. The stored cut serves as an upper bound.
- **Both clusters added the same partition.** It has no cut, so the same erasure hid all of the old writer's records. At a
  rejoin, a partition without a cut and without records of an earlier generation now counts as cut at 0.
- **One epoch was written twice.** After a real power loss, a broker that had lost its tail (back to offset 104; the cut
  had been 166) replayed metadata in which it led, and our code aborted an open transaction in that old epoch. Both
  clusters then had the same epoch with different starts, and the rejoin hung. We had assumed that becoming leader means
  a new epoch. Now nothing is written unless the view belongs to this run of the broker, and those aborts need the lease.
  As a second defence, where shared epochs start at different offsets the records are read to tell a compaction gap from
  a conflict.

## Replicas that miss a flip

A replica that is down keeps its suffix, and may be elected uncleanly generations later.

| Option | Why not |
|---|---|
| Keep every generation's cuts | Grows with partitions times flips, and a common prefix can lie below the cut |
| Refuse unclean elections | Takes away the operator's last way to bring a partition back |
| Wait for every replica | One dead broker would block a failover |

The leader stores the log's epoch history for each absent replica only, and the replica removes the note once it is in sync.
A healthy flip stores nothing. The notes first went with their link. Refusing to delete a link that has notes would have let
one dead broker block the deletion, so they now pass to the cluster.

## Stale follower offsets

A follower's fetch can read the log before a truncation and record its offset after it, which raises the high watermark over
records that the follower lacks. The first experiment needed two hooks and a counter for this. Replacing the leader's
`Replica` objects at a truncation needs none: the late fetch updates an object that nobody reads.

## Compaction

Holding alone fails after a long outage, and detection alone would copy partitions again after every pause, so there is both.
Detection compares the shared prefix with each side's cleaner checkpoint. That is cautious, since a cleaning pass need not
have removed a tombstone, and it is not enough; see [copying again](compaction-after-an-outage.md).

## Commits that a rejoin undoes

They were first read from the producer state after the truncation, and kept in the leader's memory. A change of leader lost
them, and a log that was emptied to be copied again never had them. They are now found before the truncation, from Kafka's
last producer snapshot and the batch headers after it, and stored in the truncation's event. A dry run can list them too.

## A repeated attempt that knew less

In two of 32 drills the rejoin's report lacked transactions whose commit it had undone. The history of one showed the same event twice. A second attempt at the
same ranges had, it seems, looked for undone commits after the first had truncated, and its event replaced the fuller one, since the ID named only the ranges.
The ID now covers the transactions too, and the report takes the union.
