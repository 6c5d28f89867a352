# `restore-topic` can show half of a transaction

IDs: ops-1, brk-1
State: fixed, by [holding the deletion](../topics-enter-and-leave.md). The rest of this entry applies to a standby's copy where the writer had to keep its own
Found by: a model testing the operator's tools

## How it showed

A topic was deleted while transactions wrote several of its partitions. In the restored copy 30 of 60 transactions had a debit and no credit, on a slow line; with no fault it took 3 deletions of 5.

## Cause

A deleted topic's copy is kept as far as each partition had arrived, and what is open is aborted partition by partition. Nothing cuts it at the recovery point.

## Fix

One was built and undone. It noted the recovery point's marks with the kept copy, and at the restore wrote each commit marker beyond them again as an abort. The case passed.
But a model testing that fix (brk-1) had another topic of the transactions lag at the deletion. The point then went on without the deleted topic, and 29 of 60 confirmed debits came back
aborted while their credits stood. It had overwritten the markers in the only copy, which is worse than showing all that arrived.

No cut is right in all cases. The missing half is on neither cluster. Hiding the other half overwrites a confirmed commit, and tears it further if it also wrote a topic that stands.
A cut at an offset also drops the whole transactions and plain records that follow.

So the restore hides nothing, and refuses unless the operator accepts. The point's marks are noted with the kept copy. Each commit beyond them is named, unless every partition has seen
a later epoch of its producer, which shows that all of it arrived. The point also forgot only those partitions of a deleted topic that it had asked about, so the marks of the others could
go on. It now forgets the topic as a whole.

## Test

`cases/links/restored_topic_torn.py`, `TailTest` and `PendingPointsTest.noPartitionOfADeletedTopicGoesOnWithoutTheOthers`. The case was an expected failure that asked for no partial transaction.
It now asks that each is listed, that none is restored unasked, that no commit is hidden, and that a whole copy needs no flag.

## Cost

A topic that is deleted under transactions usually needs the flag. The list can include whole transactions: 5 of 36 in one run. A copy without marks, as one that 0.3.0 set aside, is read from
its start for at most 5 s.
