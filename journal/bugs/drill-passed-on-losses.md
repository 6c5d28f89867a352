# The drill passed while 0.3.0 lost acknowledged records

IDs: none
State: fixed
Found by: a model comparing testers' finds with the drill

## Cause

It had no librdkafka, no deletions and no `latest` groups, and never ran `lost` or a replay.

## Fix

It has them, with the rules `head-kept`, `loss-accounted` and `replayed-once`, and a minute for each transactional producer to commit after a flip.
The first deleter took half of each log. Its lost deletions then lay beyond the cut, and 0.3.0 kept every head; now some partitions keep 25 records.

Left out: writes with `acks=1`, and a failover after a replay, which `cases/replay/replays_across_failovers.py` has.

## Test

`HeadCheckTest`, `BooksCheckTest` and `LatestGroupTest` plant violations. These are the runs of `main-job`, on 32 cores at a load of 100 to 200:

| Build | Seed | Result |
|---|---|---|
| 0.3.0, first deleter | 1 | `no-record-skipped`, 19 times, by `latest` groups |
| 0.3.0 | 1 | Three of four librdkafka transactors hung at the failover |
| 0.3.0, without librdkafka | 1 | `head-kept` twice at the failback, `no-record-skipped` 18 times, `loss-accounted` (a power failure that never was) and `replayed-once` (six producers left out) |
| Fixed, first deleter | 7101 | Passed: 9,102 records lost, listed and replayed |
| Fixed | 7102 | No start: the standby's controller stalled for 10 s, and `link create` gave up |
| Fixed | 7103 | No start: a topic existed already, probably made by clients of a killed drill. They now end with it |
| Fixed | 7102 | **Failed** `no-fatal-error` twice, and no rule on records. See below |
| Fixed | 7103 | Passed |
| Fixed, after the changes below | 7105 | Passed |
| Fixed, at a load of up to 250 | 8201 | **Failed** `open-transaction-goes-on` twice, and no rule on records. See below |
| Fixed, at a load of up to 360 | 8202 | Passed: 8,225 records lost, listed and replayed |
| Fixed | 8203 | Passed: 8,548 records lost, listed and replayed |
| Fixed, with the longer call below, at a load of 55 to 190 | 8201 | Passed: 7,328 records lost, listed and replayed. Its pauses were under 5 s, so it does not test that call |

No run showed 0.3.0's [overtaking batches](overtaking-batches.md).

Of 7102's errors, one was librdkafka's log line for a commit in doubt, which the drill had already excused. The other was "No current assignment" (K85) in a member
that does not pause, at its dismissal. It came from `poll` or from the drill's `seek` after a truncation; the record does not say which. The `seek` is now allowed that, and errors name their calls.

In 8201 switchovers paused writes for up to 13 s, and two librdkafka producers aborted their own transactions, 10 and 14 s after they had begun to send their offsets. The coordinators' logs show both offset commits stored 0.2 s before the fence,
both transactions carried over as open, and each aborted within 1.5 s of the opening, 10.5 and 14.2 s after its group was added. The drill gave that call 10 s, and
librdkafka's source makes a retriable answer after its timeout an error that requires an abort. The client's own error was not recorded.

The drill now records each error. The call was given the transaction's timeout for a while; an independent reading judged that a raised limit, and it has its 10 s again. So 8201 stands as a failure. Two attempts to stage it failed: sixteen such clients all committed through a 13 s pause of a switchover and of a stock broker,
and a script that withheld a stock group coordinator hung. `DrillIT` still has no librdkafka load.

An earlier, smaller run at a load of 500 fell behind its rate, and showed two mistakes in the new rules. A `latest` group begins between its first metadata and its first
record, not at that record. librdkafka may hand out a partition's first record a minute after its dismissal, behind other partitions' backlog.

## Cost

`smoke` ends with a replay. It verifies and exports side by side, which should make up for that; it was not timed on a quiet machine.
