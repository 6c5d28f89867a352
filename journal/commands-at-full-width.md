# Every command at 12,000 partitions

`system-tests/by-hand/commands_at_size.py`: 2 x 3 brokers with one replica and a 60 ms round trip, on one 32-core machine. The failover loses ten records in each partition.
Times are from launch to exit, in seconds. The script ran once on each commit, and only `lost` was meant to differ, so the other rows show the noise.

| Command | 126b7ee6 | f3c648cd |
|---|---|---|
| `link list` | 0.8 to 1.1 | 0.8 to 0.9 |
| `status`, `check` | 0.9 to 1.5 | 0.9 to 1.1 |
| `switchover --dry-run` | 2.0 to 2.6 | 1.2 to 1.5 |
| `failover --dry-run` | 1.4 to 1.7 | 0.9 |
| `link export`, `link apply` | 1.2 to 1.4 | 0.9 to 1.0 |
| `verify` of 120 MB | 4.9 | 2.7 |
| `rejoin --dry-run`; `rejoin` | 2.2; 18.3 | 2.1; 14.2 |
| `quarantine list`; `quarantine export` | 2.7; 6.4 | 2.8; 5.8 |
| **`lost`** | **20.2** | **9.1** |

## What was mended

A profile of `lost` showed waiting, and little work: for each batch of 500 ranges it describes the topics and lists both ends on the writer, twice. It now takes 4,000 ranges at a time, within the same bounds on records and bytes.
The first guess, from reading, was a quadratic search. `Holdings.refiled` had one, which is gone, but this script does not reach it and its gain is not measured.

## Left

- **A command's start misses its target of 150 ms.** The failover's took 500 to 535 ms, and 250 more to connect. Nothing was changed. On a loaded machine, a static class archive that takes in picocli saved 8% of the CPU time, and the serial collector none. `--await-yes` keeps the start out of a flip.
- `Histories.beheaded`, `OldLogs.cutOf` and `Holdings.cutOf` still search a whole report for each range. This script has no transactions, expired records or tails, which would reach them.
- `quarantine replay` keeps batches of 500, and was not timed.
