# What 0.5.1 has fixed so far, and what is left

K numbers are those of the list of 0.5.0's known bugs, written "0.5.0 K12" in [bugs/](bugs). The version in the build is still 0.5.0.

| Bugs | Number | Fixed | Open |
|---|---|---|---|
| Shown by running 0.5.0 | 81 | 80, some with a remainder that their files name | history-3 |
| Found by three testers of 0.5.0 | 14 | 14 | |
| Found by three testers of the first fixes | 7, of which the fixes had caused 3 | 5 | Parts of cutsa-1 and owners-1 |
| Found by running old tests on a default link | 2 | | Part of [the throttle](bugs/throttle-is-overdrawn.md), [kafkajs's commits](bugs/kafkajs-keeps-a-dead-coordinator.md) |
| Found by three testers of ac724613, and by the drill | 21 | 18, some with a remainder | secure-5; parts of record-2 and secure-8 |
| Found by four testers of the later fixes | 19, of which the fixes had caused 18 | 11, some by undoing the fix | Parts of marks-4, keeps-3, -4 and -6, and guards-2 to -5 |

[One table](known-bugs-of-0.5.0.md) has the outcome of each known bug that loses, misleads or hangs.

## Left, worst first

1. K42, and K43 under transaction version 1: a commit [can be torn](lost-markers.md#left) after the writer lost its marker. The attempt ended wrong transactions, and was taken out. Then record-2's offsets.
2. [Eleven rows with a safe fix to try](arguments-checked-0.5.1.md): K144, which loses a batch, K45 and K157, which give two writers, and K2, K5, K30, K54, K65, K75, K102 and K192.
3. After a lossy failover: K18 for consumer groups, whose fix was undone; K11 and K23 after the next flip; K41.
4. K105, K106, K111 and K179 are mended only as far as a narrow line on one machine shows. One stall of 22.8 s after a writer's node was killed is untraced.
5. Clients: K94, K114 and history-3; K121's run on stock Kafka. Untraced failures: K88, K93, K95, K98, K99, K176 and K178. Their seeds have not run again.
6. Unstaged leads: K145, K193 and most of K198; unknown topic settings only warn; shadows have no quarantine; a restored backup may lift a later cut-over's fence;
   a version 2 marker may be written wrongly once its coordinator's log is compacted; others that keep state from `Broker.beforeMetadata` may miss the opening. Each bug's file has more under "Left".

## What the fixes have not met

- **No tester ran** the later fixes of share groups, inherited groups, producers' answers, replays, Connect, clones, full lines, seals or the witness, nor the way clients now move in a switchover.
  Of the mends made after the testers' reports, only those of lost markers and of permissions met one.
- Most new cases have one broker a side. Races were not run five times, and some finders' scripts were restaged and not rerun.
- K10, K20, K72, K147, K149, K160, K179, K195 and K197, conn-8, and an unheard `link alter` have no test that was seen to fail. secure-4, -6 and -8 and record-3 failed only in their finders' scripts.
  keeps-1, keeps-7 and a revocation that was confirmed while it waited have no test in the suite. K66's fix is not in the simulation.
- About half of the cases and classes begin on an asynchronous link. The drill, the running clients and the runbooks run in both modes.
- No `main-job`, `power-loss` or `chaos-small` drill has run on this code. `neighbours` ran twice before most of the later fixes: it [found a hang](bugs/coordinator-loads-for-ever.md), and then passed. It is not in the suite.

[Other readers](changed-tests-0.5.1.md) checked the tests that changed, and list the promises that read differently. A8 does too, and so does Q8 [for a sink on a compacted topic](bugs/replay-of-a-sink-on-a-compacted-topic.md).

## What the first fixes cost together

The `smoke` drill with `mode = sync` and `rtt_ms = 60`, on 2 x 3 brokers at 5 MB/s, on an idle machine of 32 cores. The two commits ran in turn, three times each, and every run kept every promise. These are medians and ranges.

| | b2c90192 | be81123a |
|---|---|---|
| A write's p99, ms | 123 (119 to 141) | 126 (120 to 128) |
| A commit's p99, ms | 475 (442 to 527) | 498 (488 to 503) |
| A switchover, s | 1.7 (1.6 to 1.9) | 1.9 (1.6 to 2.0) |
| Its gap in writes, s | 1.1 (1.0 to 1.1) | 1.0 (0.9 to 1.3) |
| A failover, s | 4.3 (3.8 to 4.4) | 4.0 (3.9 to 4.1) |
| CPU of the whole drill, s | 2,174 (2,057 to 2,350) | 2,110 (2,104 to 2,123) |

All ranges overlap. At this rate a failover has little to sync, so its cost at full size is not known.

## The upgrade from 0.5.0

`by-hand/upgrade.py` ran once with `PLAN=synchronous`: a secured pair under load, with a switchover and a lossless failover half-way. It ended as failed, for one check alone.
That required `lost` to be incomplete for a rejoin by the previous release, which is true only before 0.5.0. The check now follows the release, and the script was not run again.

## The whole suite

`.ci/run` passed on be81123a in 45 minutes. On cac68f01, beside other work, it took 56, and 12 jobs failed. Two were regressions: a producer's start hung, and a failover could commit an undecided transaction.
All twelve have been mended. [Its time](suite-time.md#past-40-minutes-again) should be under 40 minutes.
