# What 0.5.1 has fixed so far, and what is left

K numbers are those of the list of 0.5.0's known bugs, written "0.5.0 K12" in [bugs/](bugs). The version in the build is still 0.5.0.

| Bugs | Number | Fixed | Open |
|---|---|---|---|
| Shown by running 0.5.0 | 81 | 78, some with a remainder that their files name | K111, apps-6, history-3 |
| Newly found by three testers | 14 | 12 | libs-3, hist-1 |
| Found by three testers of the fixes | 7, of which the fixes had caused 3 | 5 | cutsa-1 after a crash, owners-1 |
| Found by running old tests on a default link | 2 | | [The throttle](bugs/throttle-is-overdrawn.md), [kafkajs's commits](bugs/kafkajs-keeps-a-dead-coordinator.md) |

Of the other known bugs, K3, K6, K8, K60, K67, K69, K71, K73, K78, K86, K89, K141, K154 and K169 are fixed, and K90 is traced. K53, K61, K62, K77 and K161 are fixed in part.
No other row was attempted. Many of those still have no expected failure, and are in neither list of known issues.

## Left, worst first

1. K42 and K43: a confirmed commit [can be torn](bugs/hanging-at-a-lossless-failover.md) at a lossless failover, after the writer lost a marker. Then K85, K9 and K7.
2. Two writers under default settings (K44 to K46, K49, K50, K142, K157), and the losses after a lossy failover, K23 first.
3. K66, K162, K158, and the rests of K53, K61 and K62.
4. K111. K105, K106 and K179 are mended only as far as a narrow line on one machine shows; [pushing back](pushing-back.md) has not run at full size, and no tester has tried it.
   In one overload, 4 of 45 producers without idempotence stored duplicates. That is untraced, as is one stall of 22.8 s after a writer's node was killed.
5. Clients: K82, K92, K94, K107, K108, K114, K170, and the runs on stock Kafka. Untraced failures: K88, K93, K95, K98, K99, K102, K176.
6. Leads, by reading: a migration into a standby sends its ACLs back to the writer; `LateRetries.confirm` may take a new batch for a duplicate; a share group without start offsets is never dropped on the old writer;
   a topic that allows unclean elections follows a loss that had no election; `link alter` of settings other than the policy succeeds unheard. Each bug's file has more under "Left".

## What the fixes have not met

- **No tester:** pushing back, share groups' acknowledgements, the new writer's own quarantine, the guards of `link delete`, and all mends made after the testers' reports.
  The testers of the rest had half an hour on a busy machine, and ran only part of what they were given.
- Most new cases have one broker a side. Races were not run five times, and some finders' scripts were restaged and not rerun.
- A case with several checks stops at its first failure. So auto-1, auto-2, auto-5, auto-6, coord-1, core-2, core-4, field-4, history-2, ops-5, suspects-10, tools-1, about six cases of logs and reports, and several K rows have no test that was seen to fail for their own reason.
- The order of a deletion is not in the protocol's simulation. The drill has no unlinked pipelines, and no second link.
- About 190 older cases and most classes still begin on an asynchronous link, `RunbooksIT` among them. `SynchronousDrillIT` and `SynchronousClientsIT` are new.
- No `main-job`, `power-loss` or `chaos-small` drill has run on this code.

[A second reader](changed-tests-0.5.1.md) checked the tests that changed. Promises A8, S5, S9 and W3 read differently now; the changelog says how.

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

All ranges overlap. At this rate a failover has little to sync, so its cost at full size is not known.

## The upgrade from 0.5.0

`by-hand/upgrade.py` ran once with `PLAN=synchronous`: a secured pair under load, with a switchover and a lossless failover half-way. It ended as failed, for one check alone.
That required `lost` to be incomplete for a rejoin by the previous release, which is true only before 0.5.0. The check now follows the release, and the script was not run again.

## The whole suite

`.ci/run` passed on be81123a: 2,524 tests, with 32 skipped as known issues or for want of a tool. It took 45 minutes on 32 cores, and should take under 40.
