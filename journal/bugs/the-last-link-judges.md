# The link that flipped last, or a take-back, judged transactional IDs from an old shadow

IDs: connectors-1, connectors-2, connectors-7, connectors-8, more-2, more-3
State: fixed
Found by: a model testing producers, transactions and Streams

## How it showed

With two links, a lost commit was confirmed, a visible one was called abortable, and a fenced instance committed. A take-back
did the last two with one link.

## Cause

An ID belongs to no link, so `Settlement` copied all of them from the flipping link's shadow, and asked that link's point
whether each commit had survived. At a take-back that shadow is a generation old.

## Fix

The rules are now one class, `Succession`. It takes each ID's latest record from all links' shadows, and asks the point of
the link that the transaction wrote (`Sighting`). A take-back without a point keeps its own entries, with their outcomes. Where
an outcome cannot be known, the entry is marked doubtful and a repeat is fenced.

The first version passed every script, and the model then broke it in about 3 runs of 100, mostly by settling twice. The real
faults among them: a rejoin marks all idle IDs, also those of a link that the cluster still writes, so that link's
entries looked out of date when the other came back; and a coordinator that had missed a promotion was used as a source by
the next flip. So a cluster that writes another link prefers its own entry to a mere copy, and a switchover or rejoin waits for such a coordinator.

## Test

`cases/producers/links_that_flip_apart.py` and `take_back_keeps_ids.py`, each in both transaction versions. `SuccessionTest`
models one ID with two links that lag apart, take-backs and missed coordinators, and catches two weakened rules. A million seeds of each
version gave no untrue answer. The first case also passed once with 50 partitions in each coordinators' log, rolled and compacted every second.

The model has no compaction, and no producer that goes on under its old ID. That it took no point
from a writer with an unsettled coordinator [hid a bug](point-before-the-settlement.md). It
accepts that a closed entry which crosses another failover admits any producer ID.

## Cost

A flip reads the other promoted links' shadows, and waits while a partition of one is offline. Bit 52 of the mark is new; 0.3.0 reads it as abortable.
