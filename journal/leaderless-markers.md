# Markers for a partition without a leader

## Problem

In a drill at 2 x 48 with 50,000 partitions, every node of the writer was killed and started again 9 s later, with no failover.
The checker found 55 partitions in which a read-committed reader was stuck at the offset of the crash, and 98 commits that were
visible in some partitions and not in others. The producers had gone on, so their coordinators held those commits for complete.

## Cause

Kafka 4.3 and 4.4 ask the metadata cache where to send each marker. It gives the same empty answer for a partition that has
no leader as for one that was deleted, and the coordinator skips the markers of deleted partitions. When a whole cluster starts,
some coordinators load before some partitions have a leader. The transaction then stays open there until the same producer's
next marker ends it, with that one's outcome.

It is Kafka's own fault, and needs no link. But the recovery point takes a completed commit to have all its markers, so the
standby would have shown, and a failover kept, half of it.

## Wrong guesses

- That our fence had dropped the markers: it does tell coordinators to skip partitions, but only in a generation that has ended.
- That the standby's hold on readers had outlived the promotion. One commit was stuck in all three of its partitions, of about
  10,000, which chance would not give.

The test of a stuck commit had missed it. It asked only whether the commit appeared in its topic, where another partition had it.

## Options

| Option | Outcome |
|---|---|
| Hold a transaction's markers until all its partitions have leaders | Not built: a leader can go after they are let go, and Kafka looks it up again at each retry |
| State it as a limit | It would excuse a torn commit after an ordinary restart |
| Answer "no node" for a partition that exists | Chosen. Kafka already queues markers for no node and tries again. One hook, for unlinked topics too |

`LeaderlessMarkerIT` stops the only replica of a partition before the commit. It fails without the hook.
