# What became of the leads about logs and topics

The testers and readers of 0.5.0 left these leads. A model that worked on logs and topics looked each up in the code and the journal. "By reading" means that it ran nothing for it.

| Lead | Outcome |
|---|---|
| The standby ignores refused permissions, group settings and quotas, and skips stale updates | [Mended](bugs/refused-permission-was-confirmed.md) |
| It drops unknown topic settings | Staged, and [mended for the way back](bugs/unknown-topic-setting-was-confirmed.md) |
| A link gains principals while level; `link alter` disarms under `never` | [Mended](bugs/alteration-ignores-never.md) |
| Brokers' defaults, a lowered retention and keyless records cross out of turn | [Mended](bugs/changes-that-did-not-wait.md) |
| The rejoin reopens a log below its cut | [Mended](bugs/lost-below-the-cut.md) |
| `lost` drops its doubts while the new writer is silent | [Mended](bugs/verdict-withdrawn-in-the-rejoin.md) |
| Log directories, reassignments and share offsets have no gate | [Mended](bugs/answers-without-a-gate.md), and not staged. `GatesTest` has the reasons for `OffsetForLeaderEpoch` and `UpdateFeatures` |
| A restarted writer trusts its first view | [Mended](bugs/restarted-writer-shows-a-change.md) |
| The writer's own copy is set aside past the guard | [Mended](the-standby-deletes-first.md): the standby goes first |
| An empty topic counts as covered unasked | Refuted by reading: only if every end is 0, and the standby still goes first. [A drained topic](bugs/drained-topic-is-not-kept.md) was a bug |
| A successor's commits replace the old topic's | [Refuted by a run](the-standby-deletes-first.md#leads-that-a-run-refuted) |
| A restore sends offsets ahead of their topic | By reading, they now go only once [the standby is not level](bugs/restored-topic-lost-losslessly.md) |
| `DeleteRecords` resets readers, whose commits cross first | [Mended](bugs/records-deleted-ahead-of-the-standby.md). A refused one at a switchover was staged, and mended |
| Any loss is followed while unclean elections are on, or after one was ordered | [Mended](bugs/one-word-for-two-losses.md) |
| `accept-restore` gives up merely doubted logs too | Not staged. It is the way on for a writer whose standby is gone |
| `accept-deletion` destroys an orphan, or all namesakes | Mended: [orphans](bugs/accepted-restore-expires-a-topic.md), [namesakes](bugs/namesakes-dropped-together.md) |
| Shadows have no quarantine | True, by reading, and no breach was found. `LastReplica` holds a shadow like any copy, so it is cut only for a chosen loss or at a rejoin. The offsets that such a choice gives up are kept nowhere |
| A preferred election drops the transactions' shadow too | [The same rule](bugs/preferred-election-empties-the-standby.md) covers it, by reading. Not staged with an open transaction |
| Two alignments of one copy; leaders that are not confirmed | Mended: [alignments](bugs/two-alignments-of-one-copy.md), [leaders](bugs/woken-leader-reports-a-recopy.md) |
| A rejoin notes `expired` after a lossless failover | [A like cause was mended](bugs/backup-makes-a-failover-lossy.md). Not staged again with a short retention |
| `acks=1` fails below `min.insync.replicas`, also on a degraded link | True, by reading: it is treated as `acks=all`. It is a refusal and no loss. Not staged |
| A direct reader of an old writer that lost power reads again | Staged by a tester, and [mended](bugs/short-old-writer-rewinds-readers.md) |
| `loss_window` does not bound changes of topics | True. The manual says it only of writes |
| A stale offset fetch at a coordinator's election | Not staged |
| A restored topic's end starts near 0 | Staged by a tester, and [mended](bugs/restored-topic-ends-early.md) |
| A failover during a restored topic's copy understates its loss | Staged, and [mended](bugs/loss-window-of-a-restored-topic.md) |
| A purge deletes ranges that no list shows | [Mended](bugs/purge-takes-hidden-parts.md) |
| The short log of a move between disks is promoted | Staged, and [mended](bugs/short-log-of-a-move.md) |
| `lost` gives a complete 0 after `accept-restore` on a half-upgraded pair | Not reproduced. `replay/lost_below_the_cut.py` was staged once with each cluster on 0.5.0, and `lost` counted both records after the rejoin. A new writer on 0.5.0 still gives [its complete 0](bugs/lost-below-the-cut.md) before that |
| `verify` passes a stale copy of an empty log | [Mended](bugs/verify-skips-hidden-topics.md) |
| `rejoin --dry-run` leaves out partitions without a leader | [Mended](bugs/rejoins-dry-run-skips-partitions.md) |
| The command line of 0.3.1 replays unacknowledged records | Not staged |
| A share group without offsets is unknown after a failover | [Mended](bugs/share-group-missing-after-a-flip.md) |
| Another link's leaderless partition spoils the verdict | [Mended](bugs/kept-copy-without-a-leader.md), and not staged |
| `--auto-failover off` is refused with the witness down | [The same rule](bugs/silent-peer-passes-for-old.md) covers it, by reading |
| 0.5.0 K198, find 9: a report leaves out an aborted transaction | Not staged again. `FindingsTest` has it |
| Find 13: a deposed writer confirms a change | Refuted by one run on processes: the creation got `NOT_CONTROLLER`, and the new writer lacked the topic |
| Find 16: a version 1 write races its abort marker | Not staged |
| Find 27: two messages | Refuted by one run: a disarmed link's flips advise `link arm`. `platform/rehearsal.py` checks that a rehearsal is named |
| Offsets whose adding has not crossed | Not staged here; see [faster-transactions.md](faster-transactions.md) |
| Users of `Broker.beforeMetadata` miss the opening | All twelve were read, and none was staged. [`LateStarts` could](bugs/closed-partition-misses-the-opening.md), and so could `SequenceGaps`; both are mended. `AwayMembers` begins at `PROMOTING`, two look at the view themselves, and no harm was found in the rest |
