# Flips on one machine, against their targets

Commit a3241d3e on 32 idle cores, with 2 x 3 brokers 60 ms apart and a synchronous link, unless a row says otherwise. Times are ms from the order. These are all the runs.
A floor counts w, the time of one write, as 100 ms: the runs' p99 was 99 to 106. The target is twice the floor.

## `reference`

`bench/flips reference mode=sync`, three times. Every promise held. A switchover's figure is the median of a run's four warm flips, with the worst of all six in brackets. That was always the pair's first.

| Target | Result | Floor | Tried | What limits it |
|---|---|---|---|---|
| Write gap, 550 | 450 (595), 404 (649), 429 (689). **Met, but not in a first flip** | 275; 1.6 times | [Fewer rounds](rounds-of-a-flip.md); [turning round](turning-round.md) | The final point waits 100 to 140 for markers. A first flip runs cold code |
| Switchover, 640 | 1,216 (1,547), 1,134 (1,395), 1,206 (1,603). **Missed.** Plain writes meet it when warm: 595, 544, 562 | 320; 3.8 times | The same, and [a trace](transactions-at-a-flip.md) | Java's transactional producer finds each address in turn, and sleeps between. With that the floor is the open, at 370 to 423, plus 646 |
| Late failover, 380 | 863, 1,015, 790. **Missed.** Plain writes: 342, 416, 504 | 190; 4.5 times | Rounds side by side; [groups that form once](small-cures-of-flips.md) | The open comes at 248, after two trips to the witness. Then transactional producers abort and start again, which was not traced |
| Promotable again, 320 | 573, 550, 542, the worst of each run. **Missed** | 160; 3.4 times | Turning round | The rejoin's steps run one after another |
| Writes acknowledged 200 after the open | 172, 174, 180. **Met at this size;** about 210 in the first two flips | 100; 1.7 times | Turning round | The comparison, the first fetch and the receipt each cross the line |
| A rejoin in its backlog's time and 3 s | 3.2, 3.0 and 7.3 s, with the command's start. **Missed once** | The backlog, which is small | Nothing in this round | Brokers that have just started. The slow run was not traced |

## Beside 0.3.1

Release 0.3.1 (fead3195) ran `reference` in turn with those runs. It is asynchronous, and its drill times from the command's start. So this release's own start, of 540 to 640, is added here.

| | 0.3.1 | 0.5.0, synchronous |
|---|---|---|
| Write gap | 296, 320, 319 | 450, 404, 429 |
| Switchover: last write | 1,396, 1,282, 1,218 | 1,199, 1,158, 1,202 |
| Switchover: last client | 1,724, 1,708, 1,575 | 1,820, 1,748, 1,846 |
| Late failover: last client | 5,157, 4,945, 1,251 | 1,405, 1,554, 1,359 |
| Rejoin, s | 7.3, 7.2, 7.2 | 3.2, 3.0, 7.3 |

**A default switchover is about 0.1 s slower than 0.3.1's,** since each request after it now crosses the line. A failover no longer has its slow kind.

## Beside the baseline

One run each, of the [baseline](baseline.md) and then 89b2fea9. The profile was `reference` with 10 s of warm-up, 5 of steady running and the probes of `smoke`, since the baseline cannot set them.
The steps were two switchovers and a failover, which waits out the lease. Every promise held. Times are from the command's start.

| | Baseline | 0.5.0, synchronous |
|---|---|---|
| Switchover: last write, the mean of two | 1,726 | 1,568 |
| The worst write gap, with sparse probes | 894 | 993 |
| Failover: last write | 5,115 | 3,877 |

One run shows no gain in the switchover at this size. The baseline's flip time leaves out transactional producers.

## Wider, unattended, and with replaced consumers

At 89b2fea9, one run each. Every promise held in the drills.

| Target | Result | Floor | Tried | What limits it |
|---|---|---|---|---|
| Nothing on the pause grows with partitions | `reference-wide`: write gap 998 (2,032), flip time 2,057 (4,610), late failover 1,158. **Missed:** the open came at 692, against about 390 | 175 + w, where w was 682 | Fewer rounds | The final point took 264, and the promotion 119 for 38. The machine waited 160 CPU s for its host, so partitions cannot be told from that |
| A dead region with no operator, 5,000 | 5,518, 5,367. **Missed.** Plain writes meet it: 4,724, 4,728 | The lease of 4,000, and 190; 1.3 times | Rounds side by side | The lease. Then 160 for the promotion, and 700 more for transactional producers |
| The same with a 2 s lease, 3,000 | 2,826, 3,007. **At the limit.** Plain writes: 2,568, 2,595 | 2,190; 1.3 times | The same | The same |
| Replaced consumers read within 10 s of the open | Six groups, of both protocols: 7.4 to 7.7 s after a switchover, and 6.0 to 6.9 after a failover. **Met** | A living member's heartbeat, 5 s | [Short sessions](small-cures-of-flips.md) | The 7 s in which living members must be heard |

```sh
bench/flips reference-wide mode=sync
bench/flips reference mode=sync warmup_s=10 steady_s=3 steps=outage,rejoin,outage
system-tests/src/test/python/cases/run system-tests/by-hand/time_of_replacements.py failover    # or switchover
```

A profile cannot set the lease. For these runs `--lease` was added to the `link alter` in the drill's `Operator.automate`. The consumers were librdkafka's.

## Overload, and faults

| Target | Result | Floor | Tried | What limits it |
|---|---|---|---|---|
| An overloaded region is left within 60 s | `kestrel-local`, seed 8101, at an earlier commit with the same flips: accepted at once, and the command took 36.6 s. The driver needed 4.4 s of that | None is known | [Judging by the backlog](leaving-an-overloaded-region.md) | A load of 350. My time limit ended the run before the clients were timed, the way back, and the check of its promises |
| A pause of 10 s with any one fault | A frozen standby: open again after 6.0 to 8.8 s, on a shared machine. **Missed** for clients that had been sent ahead, at 13.2 s | The 6 s that tell dead from slow | [Counting greetings](a-silent-standby.md) | That entry lists the faults that take longer |
