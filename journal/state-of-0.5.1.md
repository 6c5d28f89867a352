# What 0.5.1 has fixed, and what is left

K numbers are those of the list of 0.5.0's known bugs, written "0.5.0 K12" in [bugs/](bugs). [One table](known-bugs-of-0.5.0.md) has the outcome of each that loses, misleads or hangs.
Of the 81 bugs that were shown by running 0.5.0, 80 are fixed, some with a remainder that their files name. The other is [history-3](bugs/advised-trigger-rebalances.md), which stock Kafka has too.

Every set of new testers found new bugs, the last one too. So more are to be expected.

## Left, worst first

On a default link:

1. [A replaced standby that starts again](bugs/replaced-standby-returns.md), with the ID and addresses of its successor, acknowledges for it. A lossless failover can then lose records.
   A degraded writer's unclean election or restore [can tear a version 1 commit](lost-markers.md#left), as on stock Kafka (K42, K43). A rarer form [commits a dead version 2 instance's part](bugs/epoch-issued-twice.md).
   Its loss of power can tear one [only after a sync that failed or took over 5 s](bugs/adding-lost-with-the-power.md#left).
2. A stalled librdkafka thread [can lose its first batch](bugs/overtaking-batches.md), as on stock Kafka (K144).
3. Two writers after a restore behind a cut line, [without `link.id` or `former.witnesses`](bugs/backups-older-than-the-link.md), or [from a snapshot that looks like a restart](bugs/backup-before-a-change-of-topics.md) (K44 to K46, K157), or [from before the link's deletion](bugs/backup-of-a-deleted-link.md).
4. A failover loses the commits of [a share group's namesake](bugs/bare-share-group-keeps-its-name.md). `restore-topic` loses [the place of a share group that does not cross](bugs/restore-forgets-own-groups.md), and [the offsets of a transaction that spans the deletion and a flip](bugs/kept-offsets-miss-their-results.md).
5. [A deletion that timed out](bugs/records-deleted-ahead-of-the-standby.md) can take effect after a change of leader and a failover. [A revocation that was never confirmed](bugs/unconfirmed-revocation-returns.md) can undo a later grant.
6. Stalls: [Connect beside a silent region](bugs/connect-beside-a-silent-region.md), [writes beside a crash and a lost standby](bugs/offline-partition-stops-the-link.md), and [librdkafka with SASL](bugs/librdkafka-stays-after-an-isolation.md#left).
7. K105, K106, K111 and K179 are mended only as far as a narrow line on one machine shows.

After a lossy failover: K18, the rest of K11 and K23, K28, K30, K41, and [half of an undone commit in a restored topic](bugs/kept-copy-has-an-undone-commit.md).

A fix may still exist, and was not built, for the replaced standby, the deleted link's backup, the restored topics, the revocation, [a share group's deletion](bugs/deleted-share-group-is-refused.md), K30, K41, K53, K102, K144, Connect's stalls, the overdrawn throttle, and a backup of an earlier link.

## Never traced

- K93, K98, K99 and K176 did not repeat. Seeds 8010 and 5201 have not run again.
- One stall of 22.8 s after a writer's node was killed, and one of 137 s in a share group after a lossless failover, at a load of 260.
- In a tester's upgrade under load, seven members lost their partitions at lossless flips, in mid-upgrade and at the writer's restore. A direct reader of the restored cluster read records again.
- After an old writer's loss of power, `lost` once named records below a restored topic's cut.
- A standby's direct listener once described a share group's offsets from its own last turn as the writer.
- One librdkafka producer stored a record twice in an unlinked topic after its whole cluster was killed. No control ran on stock Kafka.

By reading only: a mark of a later epoch always counts as past a dropped marker, which could commit one part of a half-written commit if the transaction log had an unclean election too.
A version 2 record that crossed just before its link degraded is not synced when it commits. Two standbys with one cluster ID may both fail over by themselves.
`replace-standby` asks for no word if the old and new addresses overlap. An unconfirmed password on a cut-off writer may replace the live one.
A restore within a second of the deletion, or on a lagging standby, does not wait for an open transaction. After a promotion, one whose offsets are not final needs every leader of the offsets log.

The other leads are with [clients](leads-of-clients-0.5.1.md), [logs](leads-of-logs-0.5.1.md), [protection](leads-of-protection.md) and [migration](bugs/leads-on-migration-and-monitoring.md).

## The last check

It is **not passed**: most of these ran beside other work, at loads of 100 to 400, and none on the final code.

| What | On | Result |
|---|---|---|
| `main-job` 8007, `power-loss` 8008, `chaos-small` 8001 to 8003 | 7c1f059c | Passed |
| `chaos-small` 8006, on Kafka 4.3 | 7c1f059c | Failed on [a late marker](bugs/marker-overtakes-a-write.md), which is mended |
| `chaos-small` 8004, secured | 7c1f059c, 157b4def | Failed twice: first on that marker, then on [late answers that offsets were out of range](bugs/out-of-range-after-two-elections.md). Both times [transactions timed out](bugs/timed-out-across-two-elections.md) too |
| [The finders' 81 scripts](finders-scripts-0.5.1.md) | 7c1f059c | 76 passed. Three need `link.id=none`, one rejects a right refusal, and apps-6 failed, which is now mended |
| A loaded upgrade from 0.5.0, with flips half-way | c5881988 | Passed: 44,355 records and 4,353 commits |
| A tester's own upgrade, with restores | 157b4def | 222,431 records: none lost outside a lossy failover, doubled, torn or skipped |
| A tester's record of clients, five default links and one asynchronous, 85 faults | 157b4def | 923,000 records through 62 flips: none lost outside a lossy failover, but one with `acks=1` |
| Connect, Streams and librdkafka on two opposite links | 157b4def | 77,000 records and 18,800 transactions through 30 flips: none torn, doubled or skipped |
| A tester's record of clients on default links, with restores, replays and changes of topics | 6d4fd60f | 363,000 records through 16 flips: none lost outside a lossy failover. It found three bugs in `restore-topic` |
| `main-job` 8007 from the archive, `chaos-small` 8006 on Kafka 4.3, and the demo from a fresh clone, with nothing else running | 6d4fd60f | Passed |
| Both simulations | Every run of the suite | Passed |

The 20 scripts on protection and the 20 on migration ran again on some of the last fixes, with the same results.
No tester tried the delay of failed logins, the longer wait of `restore-topic`, or a loss of power with the syncs of a degraded link. No run took secured clients of several libraries through a flip.
Most new cases have one broker a side, and most ran once or twice. [Other readers](changed-tests-0.5.1.md) checked the tests that changed, and list the promises that read differently.

## What the fixes cost together

The `smoke` drill with `mode = sync` and `rtt_ms = 60`, on 2 x 3 brokers at 5 MB/s, on an idle machine of 32 cores. The two commits ran in turn, three times each, and every run kept every promise. These are medians and ranges.

| | b2c90192 | be81123a |
|---|---|---|
| A write's p99, ms | 123 (119 to 141) | 126 (120 to 128) |
| A commit's p99, ms | 475 (442 to 527) | 498 (488 to 503) |
| A switchover, s | 1.7 (1.6 to 1.9) | 1.9 (1.6 to 2.0) |
| Its gap in writes, s | 1.1 (1.0 to 1.1) | 1.0 (0.9 to 1.3) |
| A failover, s | 4.3 (3.8 to 4.4) | 4.0 (3.9 to 4.1) |
| CPU of the whole drill, s | 2,174 (2,057 to 2,350) | 2,110 (2,104 to 2,123) |

The same comparison with 6fd3c228 was much noisier, on both sides.

| | b2c90192 | 6fd3c228 |
|---|---|---|
| A write's p99, ms | 270 (177 to 351) | 172 (164 to 194) |
| A commit's p99, ms | 805 (677 to 967) | 657 (604 to 730) |
| A switchover, s | 2.1 (2.0 to 2.7) | 2.2 (2.2 to 3.3) |
| Its gap in writes, s | 1.2 (1.0 to 1.3) | 1.3 (1.3 to 1.5) |
| A failover, s | 4.3 (3.8 to 4.7) | 4.6 (4.3 to 4.7) |

The later fixes were not measured together. The first table's ranges all overlap. At this rate a failover has little to sync, so its cost at full size is not known.

## The whole suite

`.ci/run` took 45 minutes on be81123a, 41.5 on 6fd3c228 and 39 on 157b4def and 6d4fd60f. [On slower cores](slow-cores.md) it took 72. [Its time](suite-time.md#past-40-minutes-again) says what was tried.
