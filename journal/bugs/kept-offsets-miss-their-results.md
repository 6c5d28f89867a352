# `restore-topic` gave a pipeline an offset that did not match its results

IDs: audit-1, audit-2
State: fixed for a standby's copy; the first half also for a writer's
Found by: a model checking clients' records against the promises

## How it showed

A transaction had sent its offsets, its input was deleted, and it committed 6 s later. The restored topic had the offset from before, so 100 results were made twice.

The opposite followed a lossy failover. The offsets had crossed and the results had not, so the restored group skipped that input.

## Cause

A kept copy's offsets were final once the shadow had passed the deletion, whatever was open. And they were read from the whole shadow, while a lossy failover keeps only the commits that the recovery point covers.

## Fix

The offsets stay provisional while such a transaction is open or its commit is uncovered, for at most 20 minutes. `restore-topic` waits 10 s for that, and then refuses unless it has `--accept-partial`.
After a promotion, provisional offsets are read once more, by the rule for topics that still exist. A coordinator's log that has been compacted since the last look keeps that look's offsets.

That last look missed a transaction that was open across both the deletion and a flip. Carrying its offsets into the new writer's log would not do: the deletion's tombstone voids them in Kafka.
But its marker is written there all the same. So the offsets now stay provisional after a flip that leaves transactions to their coordinators, and the first marker of that producer since the deletion decides.

**Left:** by reading, such a transaction is still missing from the old writer's own copy, and after a second flip that it outlasts. A writer's own copy keeps the offsets of its own log after a lossy failover. So does a group of another link that fails over alone.

## Test

A step of `links/kept_copies_have_their_offsets.py`, `by-hand/restored_offsets_after_a_loss.py` and `LastOffsetsTest`. `links/kept_offsets_across_a_switchover.py` has the flip.

## Cost

While such a transaction is open or uncovered, every partition of the offsets log is read from its start every 2 s, for up to 20 minutes. A `restore-topic` waits for the reading that is under way.
