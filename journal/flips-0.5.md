# Asynchronous flips: 0.5.0 against 0.3.1

**Question.** Has this release's work made an asynchronous link's flips slower?

The drill ran on an otherwise idle machine of 32 cores, on 0.3.1 (fead3195) and commit 0c9797f5 in turn, three runs each and no warm-up. These are all the runs, and every rule held in each.

```sh
printf 'base = reference\nsteps = switchover, switchover, switchover, switchover, failover-late, rejoin\n' > flips.profile
twinlog drill --profile flips.profile --seed 7 --json
```

| Figure, the worst of each run | 0.3.1 | 0.5.0 |
|---|---|---|
| `switchover_write_gap_s` | 0.58, 0.48, 0.47 | 0.47, 0.56, 0.57 |
| `switchover_s` | 2.41, 1.98, 1.88 | 1.71, 1.75, 1.74 |
| `failover_late_s` | 5.22, 4.87, 1.58 | 1.64, 1.10, 1.35 |
| `rejoin_s` | 5.5, 3.8, 4.3 | 3.6, 4.4, 4.3 |
| `recovery_point_age_ms` | 197, 170, 168 | 215, 169, 169 |
| `lag_ms` | 77, 66, 74 | 90, 65, 62 |
| `produce_p99_ms` | 32.9, 22.5, 22.7 | 36.2, 22.1, 22.4 |
| `commit_p99_ms` | 95.0, 74.5, 76.5 | 105.9, 75.7, 76.9 |

In the first run of each, the machine waited 189 CPU s for its host, against 1 s in the others.

The write gap has the same range in both. Flip times include the command's start, which the drill's [class archive](suite-time.md) now shortens: a `status` takes 0.55 s instead of 0.77.
That may be all of the gain in `switchover_s`, and an operator's command already had an archive. No failover of 0.5.0 was of the slow kind, which took 4 to 5 s in two of
0.3.1's three. Its cause was never traced, so three runs do not show that it is gone.
