# Compaction under the writer's unclean election

The first two faults appeared in the first eight drills that had a compacted topic.

## A commit beyond the checkpoint

A replica starts again if it had compacted with records that it must drop. That was judged by the cleaner's checkpoint alone. In one drill two of the
writer's replicas had cleaned below 628 and were truncated to 633, which looked safe, yet ended without a key's value at 605. The explanation that fits:
its successor below 628 was in a transaction whose commit marker was torn off. `MirroringIT` stages that. A truncation now also counts as
spoiling a replica if it undoes the commit of a transaction that began below the checkpoint. A failover and a rejoin never do, since both sides compact only below covered commits.

## An empty copy at the worst moment

A standby that has compacted with dropped records empties the partition and copies it again. In both drills in which the writer then died within
seconds, the failover left 6 and 9 of 12 compacted partitions closed, and their data was gone from the standby, for a tear of a few dozen records. A region that has just elected uncleanly is
likely to die next. Such a copy also could not quarantine the dropped records that it had compacted away.

| Option | Verdict |
|---|---|
| Truncate and go on | A key whose last value was compacted away is silently missing |
| Keep the old copy until the new one is whole | Right for any tear, but a second log for each replica, with its own replication. Not built |
| The standby does not compact the last hour | Chosen. It costs an hour of uncompacted disk, which the writer must keep free anyway |

A replica that was out of sync for over an hour and is then elected can still cause the copy to be emptied.

## The same for an abort

Seed 8455 of `chaos-small` ended with a key alive on two replicas and deleted on four. The first guess was another fault in the cleaner's map.
It was the rule above, written for commits only. A tombstone at offset 540 had been aborted, and two replicas had compacted it away. The election
then discarded the abort's marker, so on the elected replica the producer's next commit took the tombstone in, and the value at 516 went.

A lost abort now spoils a replica too. The log may no longer hold the aborted batch, so the abort index is asked, not the log. The first version named
a class that Kafka 4.3 keeps elsewhere, which the check at start refused in `InstallIT`.

## Gaps that a replica copied

All of the above asks the replica's own checkpoint. One that was reassigned, wiped or is a standby's first copy has another replica's gaps and no checkpoint,
and one that was merely behind has too low a checkpoint. `CompactedCopiesIT` stages a lost record, commit and abort for a follower and for the standby.

| Option | Verdict |
|---|---|
| Judge from the log | It cannot be done. A gap does not show its key, so one that the dropped records caused looks like any other. A copy also has no abort index for batches that it never got |
| Start again after any loss of committed records, if the log has a gap | Stateless, but it empties nearly every compacted copy at each tear and each rejoin |
| Give the copy its source's checkpoint | Its cleaner would skip keys that it has never read, and could then drop a tombstone before the value |
| A bound for each partition in the metadata log | Each broker scans those keys at every recovery point. And one replica's bound would empty the others |
| A bound for each replica, in a file beside its segments | Chosen (`InheritedGaps`). It is written only when a gap is fetched, and goes with the folder |

The bound is the source's high watermark when the gap was fetched. Nothing that the compaction relied on lies beyond it, markers included, and no clean
election truncates below it. It is too high by the source's uncompacted part, so a standby can be emptied needlessly, but only by a replica that has been out
of sync since before the copy. A cut can fall below it too. No compaction relies on what a cut drops, so in-sync followers heed the bound only while they mirror.
A standby's followers take the bound from the refill, since their own leader's watermark is still low. The source does not report its bound to the standby:
that would empty a copy that merely lags behind a rebuilt leader.

Working this out showed one more case. A copy that is half made has gaps for records that it has yet to fetch, and when the election discards those it
truncates nothing. A follower notices that its new leader ends, or begins its epoch, below the bound. The standby compares the epoch at the refill's end.

## A cleaning that left no checkpoint

Seed 82001 of `chaos-small` ended with one replica of six lacking a key's last value, at offset 953. Its successor at 1068 had been torn off by an election that
kept the log below 1059, and the replica's checkpoint was 1052, so all looked safe. We looked for a marker beyond the tear again. But the cleaner's log had a
cleaning of 1052 to 1075 that replaced the segments and never ended: the broker was killed just after. Kafka writes the checkpoint last, since a low one only
costs it work. For a large log that gap is minutes long, and a truncation that interrupts the cleaner leaves the same state.

| Option | Verdict |
|---|---|
| After a crash, assume that all closed segments were cleaned | No file, but the writer would report it to the standby, which would copy again for nothing |
| Raise the bound of the copied gaps | It has no room for a transaction's marker, and the high watermark in its place would empty a standby at every tear |
| Write Kafka's checkpoint early | After a crash its cleaner would skip keys that it had not finished with |
| Store each cleaning's end before it begins | Chosen (`CleanerReach`). Two syncs a cleaning |

`MirroringIT` removes the checkpoint of a stopped broker, and failed without the change.
