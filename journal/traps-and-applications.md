# Which test shows each trap and application on a synchronous link

"Simulated" names a test of `SynchronousTest`, or a weakened rule that must break the simulation. The rest run on processes. The table was made by reading the tests.

| # | Trap | On processes | Simulated |
|---|---|---|---|
| 1 | Only a lease lets a write go | No case stores `DEGRADED` without a lease | `METADATA_LETS_PASS` |
| 2 | The witness forgets a degraded period | `level_is_not_enough.py`, with the operator's word | `WITNESS_FORGETS_DEGRADING` |
| 3 | A degraded lease beside `LEVEL` | None | `LEVEL_GRANTS_DEGRADED`, `SILENCE_CONFIRMS_RETURN` |
| 4 | Degrading just before the seal | None | `SEAL_IGNORES_DEGRADING` |
| 5 | A new driver keeps the verdict | None | `theNextDriverKeepsTheVerdict...` |
| 6 | The standby comes back shorter | `level_standby_loses_a_disk.py` | `DROPS_WHILE_LEVEL` |
| 7 | A copy is offline, and returns short | `copy_shrinks_after_the_verdict.py` | `aCopyWithoutALeaderIsADoubt` |
| 8 | A receipt of an earlier epoch | `ReceiptsIT` | |
| 9 | A follower joins at the lowered watermark | `follower_below_the_standby.py` | |
| 10 | A loaded decision that has not crossed | `held_answers.py` | |
| 11 | Fencing or an abort on such a record | `held_answers.py`, but not a timeout's abort | |
| 12 | A shadow's new leader in a promotion | `lossless_without_a_coordinator.py` | |
| 13 | A restarted or deposed broker | `unacknowledged_suffix.py`, `held_answers.py` | |
| 14 | Groups outside the link | `held_answers.py` | |
| 15 | Links both ways | `promotion_beside_a_held_link.py` | |
| 16 | `acks=1` | `held_for_the_standby.py` | |
| 17 | Requests queue behind held answers | `commits_overlap.py`, `PipeliningIT` | |
| 18 | 1,000 new topics; an idle partition's new leader | `by-hand/routine_keeps_zero_loss.py` | |
| 19 | The lag hovers | The same. **[At full size the link flaps](synchronous-on-separate-machines.md)** | `aLagThatHovers...` |
| 20 | A shorter writer behind a cut line | `writer_loses_power.py`, which is asynchronous; `restart_stays_synchronous.py` and `short_writer_gives_way.py`, with the line up | |
| 21 | The unacknowledged suffix | `lossless_suffix.py` | |
| 22 | A switchover with answers held | `held_writes_at_a_switchover.py`, `failover_after_a_switchover.py` | |
| 23 | A backup that says `LEVEL` | `level_is_not_enough.py` | `LEVEL_OUTLIVES_A_RESTART` |

| Known issue of a lossy failover | Through a lossless one |
|---|---|
| own-positions, members-without-offsets, stale-deletions, lost-take-over, groups-leads | `applications_through_a_lossless_failover.py` |
| seek-after-dismissal, old-producer-id-returns | The same: a librdkafka member seeks, and an unknown producer ID is fenced |
| streams-stores-outlive-cut | `streams_through_a_lossless_failover.py`: transactional stores and a global table, but no old disk or join. Both are wrong on an asynchronous link |
| flink-source-past-the-cut | `FrameworksIT`, whose job now also counts a linked topic. The region is killed, with no cut line first |
| pipeline-across-links, and a registry's schemas | `causes_through_a_lossless_failover.py` |
| restore-within-a-stamp | `short_writer_gives_way.py` |
| lost-names-a-surviving-commit, ids-expire-before-a-rejoin | `lossless_suffix.py`: `lost` names nothing. Neither trigger is staged |
| sarama-held-at-the-cut | No test, since the build has no Go. Sarama 1.60.1 was run twice by hand; see below |

## What staging found

**1,000 new topics degraded the link twice,** on 2 x 3 brokers at a load of 300. The writer's own Kafka took 14 s to make the logs, and the standby hears of topics only after that. Its 10 s had run out before it began.
It now gets the writer's time, and as long again (`SlowMetadata`). The next run did not degrade, but its writer took only 6 s and its standby 9, so one pair of runs is weak evidence.
Offering topics before the writer has made their logs would let the two overlap. That was not tried.

A transactional and a plain pipeline on Sarama each gave one result for each of 170 inputs, through a kill of the region, and through one after 4 s behind a cut line. The program is not in the repository.
In the second, Sarama used up its retries of `CONCURRENT_TRANSACTIONS`, which are 50 of 20 ms by default, and the application had to make a new producer.
So a marker that waits over a second, as one may before any degrading, can fail a Sarama transaction.

The line that is slow by turns degraded the link once in each of two runs, of 20 turns and of 28. The link did not return between turns, so this shows no flapping, but not the doubling pause either.
