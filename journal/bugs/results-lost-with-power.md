# A commit outlives results that the standby lost with its power

IDs: hist-3, blog-2, 0.5.0 K29, 0.5.0 K30
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing histories of clients' requests

## How it showed

The standby lost power, and the writer died before it was back. The failover kept a plain pipeline's commit, and opened partitions whose tails were gone: 96 of 400 inputs never got a result.

## Cause

Safe offsets are stored every 2 s, on the word of copies that are not synced. A partition without transactions gets a mark every 10 s, and only marks keep a short log closed.

## Fix

The driver also stores older offsets, once the point has marked all that was acknowledged before them (`MarkedOffsets`). A result partition then either holds those results, or is short and stays closed.
Log starts wait for these offsets, and have the partitions marked out of turn.

A standby's broker that went down with its machine leaves a note, which goes once the copies have caught up (`PowerLosses`). A failover that finds one takes plain commits only up to the marked offsets,
also where the coordinator's own log has later ones. Any other failover is as before.

The first version took the older commit for the lower one. It undid a reset and dropped a first offset that was set by hand, so groups skipped (blog-2, found by a model testing the fix).
Now the lowest of the marked offset and all since counts. A group with no marked offset keeps none only if its start is noted, and else its lowest.

The shadow could lose that start while the coordinator kept the first commit. The standby's coordinator now copies starts too, ahead of the commit and in the same log (`CopiedStarts`).

A broker that is still down at the failover leaves no note. If a closed partition has no in-sync replica that answers or stopped cleanly, the promotion now leaves one for it (`AbsentCopies`).

A pipeline that uses `assign()` has no start, and its first commit is the same request as a first offset that is set by hand, which blog-2 showed must stand. Keeping it loses results, and dropping it skips or repeats.
So neither is done: every offset above the marked one is withheld until someone commits it again (`UnprovenOffsets`). That also covers a shadow that has lost the generation's first records, or is being copied again.
Going back to the log's start was rejected, since it would repeat all that an operator had meant to skip.

A consumer that is still running asks for no offset, and its next commit ended the hold (K29). On a following listener [that commit is now refused](own-positions.md). The report names held groups too.

## Test

The cases `results_lost_with_power`, `results_on_an_absent_broker` and `resets_and_power` (blog-2), and `CausesTest`.
`results_lost_with_their_start` has the lost start and `assign()`, with the running consumer. `resets_and_power` used to ask that a first offset is served; it now asks that it is served or withheld by name.

`SynchronousTest` shows that the note stops an automatic or lossless failover, and that one takes answers back without it. There the note is a stand-in; only the cases show that it is stored.

## Cost

After such a failover plain groups read about 10 to 20 s again, also if only one broker had rebooted, or was killed with the only copy of a partition.
If that partition had records without a mark, every plain group goes back to before them, and so by the broker's whole outage: 92 s in one run (blink3-1). Any later commit may rest on those records.
That stays (K30), as the safe answer: a group that wrote those records and one that wrote none send the same requests. `results_on_an_absent_broker` is expected to fail for it.
A second reader proposed to withhold the later offsets until the broker returns. That was not built: one closed partition would then stop every plain group, where the manual promises that it holds up no other.
`rewound_groups` names them.
Counting no reboot of a follower that led nothing was rejected too, by reading. K30's broker has the only copy, so it led, and the test would fail as before.
It would spare only the 10 to 20 s that groups read again, and only until the note goes, about 5 s after that broker's return, or if the writer died first.
The same note also stops a lossless verdict, which the manual promises after any broker's loss of power.
A log start takes one more pass of the point to cross, and a round if a leader of the writer has changed. The metadata log gets one more record every 2 to 10 s.
