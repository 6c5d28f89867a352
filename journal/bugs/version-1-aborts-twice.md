# At a lossless failover a producer of transaction version 1 may have to abort twice

State: fixed
Found by: a model's [independent check](../independent-check-0.5.md) of 66baebc4 and e1c66f7b

## How it showed

The drill's `lossless-producer-kept`, once in `chaos-small` with seed 5202 and twice in the five failovers of `power-loss` with seed 5402, both with `--mode sync`.
A Java producer aborted the transaction that was open at the cut. Its next one, begun after the failover, failed with `UnknownProducerIdException`. After that abort it went on.
No record was lost or doubled.

## Cause

The Java producer asks for a new epoch only if a send fails before its commit has begun. If the send fails inside the commit, if its offsets fail, or if it aborts by choice, it aborts and begins again as it was.
The coordinator then refused that beginning, to make it ask. After a lossy failover that is needed: the lost records may hold later epochs and sequence numbers of its ID.

The coordinator also remembered the first abort only in memory. By reading, a producer of any library had to abort again if its coordinator moved in between.

## Fix

After a lossless failover nothing of the ID is lost, and the mark now says so (`Interruption.resumable`). The abort of such a producer stores its entry as an ordinary aborted one, and Kafka judges all that follows.

One trace remains. If the retry of a batch that had crossed meets the abort, the client gives that batch's sequence numbers to its next one. `SequenceGaps.reusesAbortedNumbers` lets a transaction begin there.

| Other option | Why not |
|---|---|
| Give the identity back at the next beginning, as for other libraries | It rests on the coordinator's memory |
| Answer the retry as a repeat, so that the numbers stay in step | Kafka verifies the transaction before it looks for a repeat |
| Tell the first batch by Kafka's lowest verified sequence number | A failed verification leaves its number behind, which could refuse the true first batch until its delivery times out |

None of those was built.

## Test

`cases/producers/one_abort_is_enough.py`.
