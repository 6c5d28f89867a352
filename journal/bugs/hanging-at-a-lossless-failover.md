# A lossless failover leaves a hanging transaction open, and may report it as aborted

IDs: 0.5.0 K42, K43, K169, marks-1, marks-2, marks-3, marks-4, marks-5; mends-1, in a form of the fix
State: fixed; open for a version 1 commit whose marker the writer lost before it crossed, [except to a loss of power](marker-lost-with-the-power.md)
Found by: a model's independent check of 238cfea3

## How it showed

In `chaos-small` with seed 6101 and `--mode sync`, an unclean election took the markers of four transactions. The lossless failover that followed listed them as aborted, but wrote no marker.
One hung on. The others became visible with their producers' next commits.

## Cause

[Each coordinator ends its own transactions](../lossless-promotion.md), in the partitions that it lists. Nobody ended one that no coordinator lists. The report went by the producer ID alone.

## Fix

`HangingTransactions`. A leader that still has a transaction open from before the cut asks the coordinators, once a second. It aborts one that its own coordinator is not ending there, or that none of them knows.
Until then that producer's writes to the partition are refused with a retriable error, so no commit can take the old records in.

The first mend always aborted. A second reader saw that this tears a commit for good if an unclean election took one of its markers. The second mend committed it if its commit was known, but not if the
failover aborted another transaction of its producer: the report and the quarantine went by producer ID, and would have called committed records aborted.

Now each open transaction is judged by itself, once (`Outcomes`). After the cuts the driver names them to the coordinators, and stores the answers with the opening. The report, the leaders and the old writer's quarantine all go by that.
A commit is known from the history of truncations, or under version 2 from the shadow, whose reader keeps a bit for each epoch that committed (`PastCommits`). It costs two local rounds in the pause, and none if nothing is open.
In one failover at 2 x 48, 327 ms passed from the settlement to the stored opening, against 69 and 92 in two switchovers, which need no judgement. Reading the history beside the cuts would save one round.
If a coordinator is silent, the link opens and the judgement follows.

| Other way | Why not |
|---|---|
| Coordinators name the partitions and epoch of each abort, with no further round | It cannot name [a transaction whose adding did not cross](../faster-transactions.md), and a late coordinator's note would hold all those partitions |
| Under version 1, take the producer's last decision that lists the partition | If the election also took the next transaction's adding, that commits records which nobody committed |

## Markers that the writer itself lost

That left three tears, after an unclean election, `accept-restore`, or the loss of every replica's tail while degraded: a version 1 marker that never crossed, and a producer whose next transaction
had written or added the partition. The writer now [writes such markers again](../lost-markers.md) before their producers can go on, where it has proof. For the first it seldom has.

Offsets that hung used to stay open. `OwnerlessOffsets` now ends them within two sweeps, 15 s apart: with a commit if version 2 shows one, and otherwise with an abort that the history names.
Their producer can add no offsets in between. If its next transaction came before the first sweep, that takes them in.

## Test

`cases/producers/hanging_at_a_lossless_failover.py`, and `HangingTransactionsTest` for a silent coordinator. `commit_without_its_marker.py` loses markers of both versions, one of them of offsets. An earlier form of it showed, before the writer's repair,
four torn commits, two lost offsets and an aborted record that became visible. `version_1_marker_that_never_crossed.py` is the expected failure.
A write that meets its own abort marker gets a retriable error; no test stages that race.
