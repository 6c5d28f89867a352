# A restored or damaged writer

## Problem

Three runs on 0.2.1 lost or confused acknowledged records:

- A writer restored from a cold backup issued the same epoch at the same offsets. 100 offsets differed, and `check` passed.
- Restored from a snapshot of the running cluster, it looked like an unclean election. The standby moved 3,054 records of the only whole copy to quarantine.
- One flipped bit in a batch's offset looked like compaction. The standby emptied its copy, with no quarantine.

## Proving a prefix

The writer's answer to an alignment now names the last batch that epochs say both have: offsets, producer, sequence and checksum. That costs
no round trip. Only a mismatch starts a bisection, with one call a halving for all partitions of a broker. Compaction changes a
checksum, so that is compared only for batches that neither side has rewritten. The header alone then proved too little: the simulation found two
different batches with equal bounds and no producer. So a compacted log also gives hashes of the batch's last eight records.

Followers still go by epochs. After a truncation of reused epochs the leader therefore waits for its in-sync followers before it fetches, and leaves the others a note.
The first version did not, and the simulation found a follower that kept the old records.

The standby may have compacted that batch away. At first that counted as a difference only if the writer's epoch was one that the copy held, so an
election after the restore hid it: the copy was emptied and only its suffix quarantined (seeds 9737 and 24568). Now the last batch that is left
below the hole is compared, at the cost of one call. Taking every hole for a difference would need none, but a rejoin or an unclean election would
then list a whole compacted log as lost.

It replaces the rule that doubted the whole last epoch when a batch straddled the copy's end. That could have dropped terabytes for one flipped bit.

## Telling a restore from a loss of power

The logs look the same in both; only the metadata differs. These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| The standby remembers the writer's metadata offset | The controller writes two records a second, and thousands when it fences brokers, so a restored one overtakes it |
| A broker's new registration must lie above the last offset seen | The same, and a second restart hides it |
| The metadata log's epoch and offset | A cold backup issues that epoch again too, and snapshots erase the history |
| A random ID for each controller's start, with its parent | Needs a hook in the controller and a chain that grows |
| **A counter that only the standby raises, stored first on the writer** | Chosen. A restored writer never catches up by itself |

It costs one small commit a second on each cluster, and cannot see a restore to within that second. The value is in the attachment's name,
since attachments have no compare-and-set and a late commit must not lower it. A broker whose counter is low first waits for its controller,
so a late image is not taken for a restore.

The choice is made on the writer, by `link accept-restore`. On the standby it would leave the writer's partitions closed for good if the standby were lost.

## Damaged headers

No checksum covers a batch's offset, length or epoch. But in a log without gaps a wrong offset always contradicts the next batch or the log's end,
and compaction never does. So the standby stops before any hole or disorder, and the writer reads three headers there. A wrong length gives
no error at all, only empty answers, so a copy that is behind and has got nothing for 3 s asks too.

Trusting `cleanup.policy` would have been simpler, but a topic that was once compacted keeps its holes.

## The copy that was emptied to be copied again

| Option | Why not |
|---|---|
| Quarantine it | It would be listed as lost and replayed, and stays three times on disk until someone purges it |
| Go on across the holes if no tombstone has expired | Helps only for outages of one to two times `delete.retention.ms`, and a half-caught-up copy tears transactions |
| **Hard links on the leader, put back by the cut** | Chosen. It costs nothing until it is needed, and then one pass over that partition |

Followers keep none: they empty themselves on a diverging answer, which can come before the metadata says why.

## A restored writer that can no longer show its records

If it had compacted or deleted the batch that is compared, nothing contradicted the copy. After `accept-restore` the standby then emptied it, or
followed the log start over it, with no quarantine.

| Option | |
|---|---|
| Count every hole as a difference | Every long outage would list a whole compacted log as lost |
| Compare the last batch that both still have | Proves nothing about those after it |
| Do so for the rest of a generation with a restore, or for an hour | The first is the same fault for months; the second misses a partition without a leader |
| **Do so for each copy until it has followed the accepted writer** | Chosen. The standby stores the restore before the writer can accept it, and then the copies that are proven |

A rejoin uses the same rule, if the old writer's last counter is below the one that its successor stored. The price is a quarantine that can hold records which were not lost.

## The last second stays a loss of power

A snapshot with the standby's counter holds exactly what a loss of power at that moment could leave, so no rule can tell them apart. Only a commit on
both controllers before each fetch could. Raising the counter before the first fetch in each new epoch would rule out an epoch that is issued twice within
that second, but every election and switchover would then wait for both controllers. Not built. The simulation now restores into that second, without an
election in it, and the records go to quarantine.
