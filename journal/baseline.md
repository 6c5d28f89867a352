# The baseline

Later versions are timed against the commit `184505cde322eae1c61bb9c8082f0db1e93ec843`.

It is the first commit on which the demo (five runs), `smoke` (seeds 1 to 5) and `wide` (seed 1, on one machine) all
passed. It has the drill and `twinlog bench`.
On 32 cores its `wide` gave 16.7 s for a switchover with a 5.0 s write gap, 6.7 s for a failover, 42 s for a rejoin and a point age of 13.4 s.

It is a yardstick, not a release to run: it lacks the fixes in [abort-index.md](abort-index.md) and at the end of
[group-clamps.md](group-clamps.md).

## Flips, in turn with later commits

The profile and the main table are in [the figures of 0.2](figures-0.2.md#against-the-baseline). We wanted 12,000 partitions and a machine
with CPU to spare, and got neither. In one trial of the baseline at 12,000, on a shared machine, the rejoin was still aligning when we stopped it after
90 s. At 6,000 it took 30 s there, so we chose that size. (That trial broke P5: one record of an aborted transaction was read as committed.) But even 2 MB/s then left only 2 to 12% of an otherwise idle machine's CPU free, on both commits.

Both drills compute flip time, write gap, lag and point age with the same code. Their loads differ. The newer light groups ask for stable offsets,
in one request a coordinator, and a light group was the last reader of every flip that was timed. So the last write is the fairer figure. And a415ce0
runs its clients in three JVMs, where the baseline and 03ee2e0 use one.

The first series had 30 s of warm-up, 20 s steady, and a rejoin after 10 s away. Our limit of 330 s a run ended all three of the baseline's before
their check, so they left only the commands' times, and the second run's were lost too. The other two had given their rejoin up after 120 s, at
"finding each partition's common prefix". The second series left the rejoin out. Seconds, with a run's two switchovers together:

| | Baseline, first series | 03ee2e0, first series | Baseline, second | a415ce0, second |
|---|---|---|---|---|
| The switchover command | 6.9, 6.8; lost; 6.7, 6.7 | 5.1, 5.4; 4.8, 5.4; 5.1, 5.4 | 9.8, 10.8; 8.1, 7.6; 8.7, 8.6 | 7.5, 6.7; 7.3, 5.3; 7.4, 7.0 |
| Its last write | | 5.3, 6.7; 4.3, 6.4; 6.7, 5.1 | 9.8, 11.3; 9.3, 8.4; 12.1, 11.3 | 9.8, 7.3; 8.9, 6.2; 9.2, 7.4 |
| Its flip time | | 7.6, 6.7; 5.7, 6.6; 8.2, 6.3 | 11.6, 11.3; 10.7, 8.5; 12.1, 11.3 | 9.8, 9.7; 8.9, 7.5; 10.9, 8.9 |
| Its write gap | | 2.8, 3.7; 2.0, 3.6; 3.8, 2.4 | 4.9, 5.3; 5.7, 4.6; 7.9, 7.3 | 6.1, 3.3; 4.9, 3.2; 5.2, 4.0 |
| The failover command | 5.8; lost; 5.8 | 4.5; 4.8; 4.4 | 5.7; 5.8; 5.8 | 4.3; 4.7; 4.9 |
| Its flip time | | 5.4; 5.5; 5.9 | 6.9; 6.8; 7.8 | 6.4; 6.7; 7.1 |
| Acknowledged records that it lost | | 57; 70; 138 | 812; 575; 1,171 | 638; 153; 845 |
| Rejoin | Over 120; lost; over 120 | 23.5; 18.9; 19.9 | | |
| `lag_ms` | | 1,587; 1,718; 1,413 | 1,759; 1,079; 1,118 | 3,645; 3,008; 2,568 |
| `recovery_point_age_ms` | | 2,494; 2,421; 2,546 | 9,150; 8,372; 7,139 | 2,851; 2,431; 2,826 |

Both commits were slower in the second series, which had a shorter warm-up and another machine, whose host took more CPU away. Compare only within a series.

**The newer commit's lag was worse in all three pairs,** and we do not know why. The figure is one partition's p99 over 15 s, taken by a cold consumer on a full
machine, and two more JVMs were compiling beside it. With one load process and a longer warm-up it was half as much, but the baseline has no figure from that series. At 600 partitions on a
machine with CPU to spare, the newer code [has the lower lag](beside-mirrormaker.md#against-the-baseline-with-longer-windows).

A third series had one load process on both commits, 30 s of warm-up, 20 s steady and no flip. It shows no regression in steady running. Whether the
difference above came from the load's processes or from the seconds after a flip is still not known.

| ms | Baseline | 4ad68db |
|---|---|---|
| `lag_ms` | 963, 568, 561 | 429, 473, 270 |
| `recovery_point_age_ms` | 6,799, 5,128, 4,489 | 932, 769, 569 |
| Produce p99 | 554, 473, 386 | 407, 288, 209 |
| Commit p99 | 4,000, 2,552, 1,954 | 2,086, 1,375, 814 |
