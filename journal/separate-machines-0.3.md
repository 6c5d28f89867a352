# Three runs of 0.3.0 on separate machines

Virtual machines with four cores a broker, 60 ms between all sites, and clients 2 ms from both clusters. Each column is one run, and **no run of 0.2.1 was made beside them**.
Flip time now counts transactional producers, and includes up to 2 s that they hold a transaction. So it cannot be compared with [the figures of 0.2](figures-0.2.md).
The command's start took up to 1.4 s, with a cold class archive.

| | 2 x 10 | 2 x 48, first | 2 x 48, second |
|---|---|---|---|
| Commit | 06bb1bc | 92192f7 | ed0e81e |
| Partitions; producers; groups; open transactions | 2,500; 4,000; 600; 100 | 12,000; 20,000; 3,000; 500 | The same |
| MB/s; clients' timeouts | 20; short | 100; default | The same |
| Switchovers before the failover, s | 5.6, 6.8 | 9.9, 7.1, 4.9, 16.3 | 9.0, 7.8 |
| The switchover after the rejoin, s | 4.7 | 8.9 | 13.2 |
| Last write of those switchovers, s | 2.9 to 4.2 | 4.0 to 12.5 | 4.6 to 7.3 |
| Their checks, before the pause, s | 0.1 to 0.3 | 0.3 to 8.8 | 0.7 to 2.3 |
| Longest write gap, s | 2.48 | 2.49 | 2.95 |
| Failover with the lease run out; its last write; its cut, s | 7.6; 3.6; 0.8 | 7.4; 5.1; 1.2 | 6.5; 4.5; 1.4 |
| Acknowledged records lost | 145 | 196 | 5,752 |
| Longest wait for a commit, s | 7.5 | 10.7 | 9.9 |
| Rejoin; retiring transactions; waiting for a usable point, s | 19.5; 2.8; 11.0 | 49.9; 42.4; 0.05 | 35.8; 12.6; 11.7 |
| Lag; the point's age, p99, ms | 836; 677 | 5,914; 5,390 | 9,338; 7,422 |
| Produce; commit, p99, ms | 200; 726 | 280; 975 | 492; 1,745 |
| `metadata_requests_per_client` | | | 10 |
| Records checked, millions | 2.2 | 29.1 | 13.9 |
| The check | **Failed P6** | P1 to P6 held; **failed `no-unexplained-error`** | Every rule held |

## 2 x 10: a real loss of power

The whole writer region lost its power and its unsynced writes. The rejoin, which hung for good in 0.2.1, ended, and `verify` passed. Three rules of P6 failed.

- `suffix-reported` (215 times) and `undone-commit-reported` (24) are what the loss of power took from the disks. That is a stated limit, which a drill run by hand cannot excuse.
- `suffix-quarantined` (once) was a real fault: the export called an aborted transaction of protocol version 1 committed. It was mended from reading the code, in 39d91b4 (merged in 9fc80fc), and that run was not repeated.

## 2 x 48: two faults that no small test showed

This is the `kestrel` profile at 20,000 records a second, with 12 client machines of eight cores.

- **The witness served only 15 connections** during the first four switchovers. It was [mended](connections.md#the-witness) and replaced before the failover.
- **The rejoin exhausted the 1,024 worker threads** and waited 42 s, because each partition asked all 48 brokers for the same notes. Since c42047b a broker asks once.

The second run had both fixes and no such error. Retiring the transactions still took 12.6 s.

## Not explained

- **Lag and the point's age are worse than the 0.8 to 2.7 s and 1.2 to 1.6 s once measured for 0.2.1** at this size, on other machines. They include the seconds after flips. But in the second
  run the age swung between 0.6 and 7 s during the warm-up, before any flip. The cause is not known, and a regression is not ruled out. Running both releases on one set of machines would tell.
- The second run's failover lost about thirty times as many records as the first's, at the same rate.
- One switchover of the first run waited 8.8 s in its check, 20 s after the one before. Clients were not paused meanwhile.
- At 2 x 48 the phases after the check, some of which overlap, sum to 1.2 to 2.3 s, against 0.3 s with 1,000 partitions on one machine. No stacks were sampled.

## Side by side with 0.2.1

The runs above left open whether the machines or the code made lag worse. So both releases then ran the same profile on one set of 2 x 48 machines, 0.2.1 first, once each.
Each used its own drill; that of ed0e81e adds a plain pipeline and the members' habits. Every promise held in both. The age is from `status`, asked again 2 s after each answer.

| | eb40e25 | ed0e81e |
|---|---|---|
| The point's age before the switchover, s | 1.2, 0.9, 1.4, 1.9, 0.9, 0.9 | 1.5, 1.7, 1.3, 0.7, 1.0, 1.4 |
| After it, where known | 4.7, 3.8, 1.2, 1.5, 1.6, 1.5, 1.8, 1.2, 0.9 | 7.6, 8.3, 6.3, 8.0, 4.1, 4.3, 2.2, 3.0 |
| `lag_ms`; `recovery_point_age_ms` | 2,320; 1,299 | 9,494; 6,484 |
| `produce_p99_ms` | 432 | 412 |
| The last write; the last read, s | 5.65; 6.23 | 6.42; 6.55 |
| `switchover_write_gap_s` | 3.05 | 3.06 |
| `transactions_resume_s`; `commit_wait_s` | 24.4; 9.0 | 18.6; 7.6 |
| The check; the drain, ms | 406; 751 | 1,541; none |

**In this one pair of runs, the new standby's first half minute was worse in 0.3.0.** Steady running looked the same, and the earlier runs of 0.3.0 showed the same rise after their switchovers. The gains of one machine do not show
at this size: the drain is gone, but the check takes longer than the drain did.

Nothing was profiled then, so one run each could not show that the code was the cause. A later profile [found it](the-writer-paces.md), in the feed's pace. It needs no flip, and need not pass.
