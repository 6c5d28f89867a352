# The log simulation's waivers were too wide

IDs: K57
State: fixed
Found by: a model testing release 0.3.0 by reading its tests

## How it showed

One torn election waived all of compaction's invariants for the rest of a run, and the suite took only two fixes out.

## Cause

Waivers were added as seeds failed.

## Fix

They were narrowed, and [an independent reading](../changed-tests-0.3.1.md) then found five more places that were too wide, which were narrowed too. What then failed is in [rare-schedules.md](rare-schedules.md) and [after-compaction.md](after-compaction.md).

Three were narrowed once more:

| Waiver | It excused | It excuses |
|---|---|---|
| A leader files an epoch late | Any differing history or value in that schedule | The batches that a replica of the writer keeps in that gap, and their keys |
| A tombstone expires during a copy | That key on every replica out of sync, or after any removal of its tombstone | A replica that holds the value and has yet to reach the tombstone, which its own cluster's cleaner removed when due |
| A copy that a restored writer cannot vouch for | Its emptying, until the rejoin ended | The same only while the standby rejoins, when no failover is possible |

The last is narrower than the product's promise. Seed 4074768 fails `last-copy-kept` for a restored old writer that is emptied half-way through its rejoin, with two records that it shares not in
quarantine. Such a cluster holds no whole copy anyway.

## Test

`LogSimulationTest`, which takes fixes out and must fail without each. It also shows the first two faults, and the torn keys, on Kafka's classes with no hook.

## Cost

None.

## Seeds that fail

Log seed 4061998 fails: a standby elects a replica that had rightly emptied itself, and the partition stays closed. An excuse for it was written, judged too wide by an independent reading, and taken out.

Both seeds were then traced (0.5.0 K102). Neither loses a record, and both stay expected failures. No fix was built; [a second reader](../arguments-checked-0.5.1.md) names one to try for each.

- **4061998.** The writer's unclean election discards records on which one of the standby's followers had compacted, so that follower empties itself. Its leader loses its disk in that moment, Kafka elects the empty replica, and the third follows it.
  Then the line is cut, and a failover is ordered. Letting the follower keep its log would not help: as the leader it must empty itself all the same. Only its leaving the ISR first would save the third replica, and Kafka gives a follower no way to ask for that.
  The partition stays closed rather than open without its records, which the old writer still has.
- **4074768.** The restored old writer's log cannot be vouched for from offset 2, and that part goes to quarantine. Its compaction had relied on that part, so the first two offsets are no state that the log ever had, and are copied again.
  They are in the writer's history. Putting them in quarantine too would make `lost` count them.

### The cures

| Seed | Cure | Outcome |
|---|---|---|
| 4074768 | Quarantine all of a copy that its own compaction has spoilt | Tried in the simulation: the seed passes, and so do the first 60. Not kept: by reading, `lost` would count records that the writer has, and a replay would write them again. It needs a kind of range that they ignore. That exists now, and was still not used: each such rejoin would first copy whole compacted logs into a range that no list shows, to keep records that the writer has |
| 4061998 | The follower has its leader take it out of the ISR first | Not built. By reasoning it only moves the moment: a follower that is elected before it has heard of the truncation is still in the ISR, and empties itself as the leader. The leader would have to ask every follower before it truncates |

The expected failure of 4074768 runs on the whole product again. That of 4061998 still needs another fix taken out.
