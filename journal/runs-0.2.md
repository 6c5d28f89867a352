# The runs behind release 0.2.1

Seeds were chosen before the runs. The agent last changed in 9e3f15b. The [journal](faults.md#rounds-of-seeds) has the
earlier rounds, in which up to one run in four failed. Thirty `chaos` seeds in a row have not been run: they take 32 cores for four hours.

| Check | Commit | Runs | Result |
|---|---|---|---|
| `chaos`, seed 867501, the first of a series to 867530 | 9e3f15b | 1 | Passed: 2.7 million records and 29,471 transactions |
| `fifty-flips`, seed 867403 | 9e3f15b | 1 | Passed. A node grew by at most 8.8 MB of heap, 11 threads and 32 descriptors. Three earlier runs [miscounted growth](faults.md#fifty-flips) |
| `kestrel-crash`, seed 867402 | f4bfcec, 9e3f15b | 2 | [Both failed](lanes.md#a-shadow-on-a-slow-lane): the first undid commits of up to 8.8 s, and the second's rejoin took 124 s. No record was skipped |
| Secured `smoke`, on a pair set up from the archive by `system-tests/by-hand/pair` | f4bfcec | 1 | Passed: 630,452 records and 4,165 transactions |
| Secured `chaos`, seed 867401 | f4bfcec | 1 | No verdict: the machine's disk filled |
| `chaos`, seeds 141271 to 141276 | Agent of 99a9d41 | 6 | Five passed. The sixth failed when the machine's disk filled |
| `chaos-small`, seeds 246904 to 246907, two of them secured | 99a9d41 | 4 | Three passed. One had a refused login |
| `chaos-small`, seeds 9417 to 9449, three of them secured, with a less strict checker | ad8d3d9 | 33 | All passed |
| `chaos-small` with only unclean elections, failovers and rejoins | Just before 84a43b1 | 10 | Six passed. Two had the checker's false alarms, one of them also a fatal producer error on a full disk. Two had [a stall of Kafka's client](../docs/contributing/moving-clients.md#limits) |
| `kestrel-local`, and its three profiles with faults | See [performance](figures-0.2.md#full-size-on-one-machine) | 4 | P1 to P6 held; two failed for transactions that timed out |
| `kestrel`, 2 x 48 machines | See [performance](figures-0.2.md#flips-at-full-size) | 3 | P1 to P6 held; other rules failed |
| 2 x 10 machines, with losses of power, partitions and clocks 20 s apart | c45907e | 1 | [Failed](scale.md#the-run-with-losses-of-power): a false duplicate, since mended, and the limit of P6 on losses of power. Not run again |

These runs are weak in places. `members-keep-place` excuses a member on the classic protocol during most of a `chaos` run, since Kafka's client then rebalances
by itself. Retention, librdkafka and growth are not part of that profile. The checker cannot see two writers that overlap for under 100 ms, or a follower that differs only for a while.
