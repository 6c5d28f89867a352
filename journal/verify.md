# verify reads both logs as a client

## Problem

`verify` must show that offset N is the same record on both clusters, while traffic runs and each side compacts at its
own pace.

## Options

- **Brokers hash ranges and compare digests.** Little traffic, but the agent would be checking itself, and digests
  differ for good reasons once the cleaners are out of step. Not built.
- **Two stock consumers.** They hide markers, leader epochs and producer IDs, which are what a flip depends on. Not built.
- **Raw fetches from both leaders, compared batch by batch.** Chosen. It needs only a reader's rights, and nothing from
  the agent but the link's patterns. The cost is that all the data crosses to the operator's machine.

It compared 1 GB in 600 partitions in 2.0 s, or 2.7 s with one side behind a 20 ms relay, the JVM's start included
(one run each, on 32 shared cores).

## Two places where it would have been easy to pass wrongly

- **A copy that is behind.** Comparing only the common prefix passes a mirror that has stopped. So it compares up to the
  longer copy's end, waits while the shorter moves, and reports a copy that stands still.
- **Compaction.** Skipping every offset that one side lacks passes a lost key. So each such record needs an excuse: it
  is a tombstone, a marker or aborted, or its key is written again later.

A third is the standby's following listener, which hands out the writer's metadata, so that the writer would be compared
with itself. `verify` checks the cluster ID of each side's metadata.
