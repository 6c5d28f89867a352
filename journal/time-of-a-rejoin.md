# Where a rejoin's time went

## The problem

At 2 x 48 brokers a rejoin with 35 s of backlog took 94 s. `retire_transactions` took 13 s of that and `partitions` 11, and no broker was aligned before 14.7 s.
The history's one partition, which syncs every append, was led by a machine that lost 55% of its time. That it was the cause was inferred, not seen. The other 64 s were the recovery point and the levelling, which this entry leaves alone.

## Reproducing it

`system-tests/by-hand/time_of_a_rejoin.py` cuts the line under a writer that never degrades, writes to every partition, and stops the history's leader for half of every 200 ms of the rejoin.

My first forms had 1,500 suffixes on five brokers and 1,000 on eight, and showed little. A recording of the threads' waits showed why: followers truncate one log after the other, at about 15 ms each, and hold up their broker's
metadata meanwhile. That was 2 s of a rejoin's 9.5. At full size each broker has 31 suffixes and 47 fetchers, so it matters little there. What the real run had was many brokers, so the script has 14 a side with 30 suffixes each.

## What was found

| Cause | Change |
|---|---|
| The new writer arms the old one 0.2 to 1 s into every rejoin, which raises the link's version. A call for the coordinators' notes named the version before and was refused. That counted as a fault, so [each log with an open transaction waited 5 s](bugs/arming-stops-a-rejoin.md) | **Present version:** the call names the link as it stands, and is repeated for 3 s |
| Every broker asks every other for its notes. Those calls took turns, each with a read of the journal, and the driver's step queued behind them. A broker then stored its notes one after the other | **One pass:** callers share a pass, and the notes share an append |
| The leader synced each broker's append by itself, under the log's lock | **Joined appends:** what arrives during one sync shares the next (`JoinedAppends`). The quarantine's pieces gain too |
| Each section of each broker downloaded the whole journal, with every flip's report | **Filtered reads:** the leader leaves out batches without the section's keys (`KeyedBatches`) |
| One log with an open transaction made all from the same source wait for every note | **Apart:** such logs are compared and changed in a batch of their own |
| Arming or degrading began the driver's steps again | **Kept steps:** those that have ended stay so, while the generation and the settings do (`RejoinProgress`) |

No stored format changed. A leader of 0.5.1 ignores the filter and sends everything, and the reader filters as it did.

## Each change by itself

One sandbox, with a switch for each change, on a machine at a load of 60 to 190. So these show only large effects. Times are seconds, and each figure is one rejoin.

| 14 brokers, 420 suffixes | `retire_transactions` | Aligned: first / half / last | Rejoin | Load |
|---|---|---|---|---|
| None | 5.8; 7.7 | 5.0 / 5.9 / 11.7; 8.7 / 10.5 / 11.9 | 15.1; 15.9 | 180; 119 |
| One pass | 1.6 | 2.0 / 2.5 / 7.4 | 8.7 | 82 |
| Apart | 3.2 | 2.6 / 2.8 / 8.2 | 10.1 | 60 |
| All but the present version | 2.8; 6.5 | 2.8 / 4.1 / 8.0; 6.8 / 8.5 / 12.1 | 9.9; 16.6 | 126; 140 |

The steady 5 s between the first and the last in that table is how the refused call was found.

| A second sandbox of that size, in this order | `retire_transactions` | Aligned: first / half / last | Rejoin | Load |
|---|---|---|---|---|
| All | 3.0 | 3.4 / 3.8 / 5.1 | 7.6 | 87 |
| None | 3.7 | 3.2 / 4.9 / 7.9 | 10.0 | 73 |
| Present version | 4.9 | 6.1 / 7.6 / 8.8 | 11.5 | 68 |
| All | 7.3 | 5.9 / 6.7 / 11.6 | 18.0 | 121 |
| None | 6.8 | 6.9 / 10.1 / 12.9 | 20.2 | 182 |
| All | 4.5 | 5.0 / 6.1 / 9.6 | 16.7 | 182 |

At like loads all of them together took a fifth to a quarter off, which is less than the load's own effect. The present version alone shortened the tail, but not that rejoin. **No idle machine has timed any of this.**

| 8 brokers, 1,000 suffixes, at a load of 62 to 90 | `retire_transactions` | First aligned | Rejoin |
|---|---|---|---|
| None | 3.2; 4.0 | 3.8; 4.8 | 8.2; 10.9 |
| One pass | 2.3 | 3.1 | 9.8 |
| Joined appends | 4.1; 4.9 | 5.1; 4.5 | 12.9; 13.8 |
| Filtered reads | 4.1 | 5.1 | 11.3 |
| Kept steps | 4.6 | 4.2 | 12.8 |
| Those four | 3.1; 2.4 | 4.9; 3.2 | 10.3; 10.1 |

Two more runs met a load of about 150, and took 27.6 s with one pass and 18.6 with kept steps.

**Joined appends, filtered reads and kept steps showed no gain at this size.** They stay for what grows with the real one:

- 48 threads that each append ten entries to one real log took 2.0 to 6.7 s with 480 syncs, and 0.19 to 0.39 s with 22 to 33 joined ones, in four runs each.
- This journal had about 3 MB, which several sections of every broker read. A report of 12,000 partitions is twelve times one of these.
- Without load the arming comes before any step has ended, so nothing is kept. Under load the writer's terms rise during the later steps.

## Designed, and not built

**Notes as soon as the cluster is deposed.** With one pass, the notes cost two calls to the journal beyond the testimony, which must follow the order anyway. Early notes would also stand for coordinators that go on changing:
they time transactions out, and the generation that the rejoin will take is not known yet.

**The index in the quarantine's partitions.** It needs a new stored format, a gate and a second reader. Joined appends give the same few syncs without those. The one leader remains: a slow one still delays each broker by six calls in a row.

**Holding an old writer's suffix on two disks, and accounting for it afterwards.** That takes the quarantine out of the time before the copying, which matters for a lossy failover's gigabytes. `HeldRanges` keeps only a range's batches.
It would also need what transactions wrote before the cut, the producers' state that the truncation destroys, and the verdict. `Rejoin` would wait for the held list to empty before it reports.
The log simulation should break the quarantine's promise if a suffix is dropped while on one disk, or if the rejoin ends with one not entered.

## Left

- Any other passing failure of a save, such as a lost answer from the new writer, still costs its partition 5 s.
- A change of version during the saves makes the batch's notes fail, and it is compared again.
- Nothing here ran with a backlog, or on separate machines. One run at 2 x 12 and 500 MB/s, from just before these changes, shows that they are the smaller part. With 32 s of backlog, `retire_transactions` took 2.5 s and `partitions` 8.6.
  But `usable_point` took 34, the writer began to hold again 11 s after that, and levelling took 5. Those are next.
- [At 2 x 48](full-size-0.6.md) these steps then took 9 s of 108. For 80 s the standby worked off 45 s of backlog, taking in 173 MB/s a broker against a load of 127, and 15 s went to holding and levelling.
  So what is designed above could gain 7 s at most, and was left. **Next was [the rate of copying](rate-of-a-rejoin.md):** find why brokers that were a third idle took in no more, and why the last 80 partitions needed 30 s.
  [A level link without a point](no-point-on-a-level-link.md) shortens only the rejoin after a switchover.
