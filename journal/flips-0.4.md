# Shortening a flip for 0.4.0 (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. [The rounds of a flip](rounds-of-a-flip.md) has the flips of 0.5.0.

**No target on `reference` is met.** A switchover is a sixth to a third shorter. A failover and becoming promotable are no faster, within the noise.

## Method

```sh
bench/flips reference warmup_s=8 steady_s=2 settle_s=1 'steps=switchover, switchover, switchover, switchover, failover-late, rejoin'
```

a6969e9 (0.3.0) against 7ac079ca, three runs each in turn, on 32 AMD EPYC cores, of which the rig used 18 on average. Every promise held in all six. Times are in ms from the driver's order, and
each is one run's median. The first two switchovers count as cold. The write gap includes the probes' 20 ms. This drill carries more load than the probe of [0.3.0's entry](flips-0.3.md), so the two do not compare.

| | Target | 0.3.0 | Now |
|---|---|---|---|
| Warm: write gap | 120 | 264, 248, 240 | 208, 234, 182 |
| Last write | | 465, 450, 416 | 318, 338, 272 |
| Last read | | 537, 522, 498 | 354, 352, 430 |
| Last transactional producer | 210 | 987, 886, 890 | 699, 627, 744 |
| From the open until promotable | 320 | 528, 444, 481 | 461, **561**, 480 |
| Cold: write gap | 120 | 388, 350, 334 | 290, 334, 314 |
| Last write | | 584, 753, 685 | 416, 478, 432 |
| Last transactional producer | 210 | 1,015, 1,164, 1,135 | 772, 870, 828 |
| From the open until promotable | 320 | 799, 687, 737 | 748, **819**, 737 |
| Late failover: last write | | 930, 620, 314 | 608, 543, 768 |
| Last read | | 1,278, 846, 752 | 776, 713, 728 |
| Last transactional producer | 190 | 4,212, 777, 3,700 | 788, 603, 3,660 |
| Its cut | 0 | 621, 161, 16 | 157, 31, 17 |

That is all work of the release together. The [handover](one-message-handover.md), the check and the overlapping rejoin were also timed by themselves, c184b320 against b81502c7, with five switchovers and no rejoin after the failover.
Two of the three runs of c184b320 ended after 8 s without a report, for a cause that was not recorded. So its column is one run.

| Warm | c184b320 | b81502c7 |
|---|---|---|
| Write gap | 250 | 193, 189, 168 |
| Last write | 460 | 290, 299, 270 |
| Last transactional producer | 899 | 499, 584, 533 |
| From the open until promotable | 500 | 468, 478, 474 |

## Again, near the release

The same command, a6969e9 against 568a9cf8, which has the change to a classic group's first rebalance after a failover. 1e4d776f then ran three times by itself. Every promise held in all nine runs.
**The host was overloaded,** except in the last run of each of the two later commits. Only those two time the product, and the columns do not compare.

| | 0.3.0 | 568a9cf8 | 1e4d776f |
|---|---|---|---|
| Seconds that the 32 cores waited for the host, in about 115 | 793, 885, 582 | 728, 658, 50 | 399, 322, 39 |
| Warm: write gap | 402, 334, 508 | 542, 305, 222 | 230, 242, 197 |
| Last write | 762, 590, 910 | 790, 446, 317 | 437, 375, 304 |
| Last read | 763, 660, 938 | 718, 475, 377 | 496, 384, 336 |
| Last transactional producer | 1,357, 996, 1,339 | 1,229, 981, 681 | 894, 828, 712 |
| From the open until promotable | 868, 682, 910 | 1,018, 646, 464 | 734, 764, 562 |
| Cold: write gap | 570, 459, 957 | 624, 538, 296 | 408, 420, 302 |
| Last write | 862, 822, 1,454 | 898, 874, 423 | 602, 619, 424 |
| Last transactional producer | 1,484, 1,344, 2,244 | 1,554, 1,630, 914 | 1,166, 1,022, 856 |
| From the open until promotable | 1,094, 1,088, 1,262 | 1,272, 1,334, 840 | 1,093, 962, 784 |
| Late failover: last write | 1,494, 1,080, 397 | 380, 640, 842 | 993, 695, 844 |
| Last read | 1,439, 821, 758 | 704, 903, 813 | 919, 785, 751 |
| Last transactional producer | 4,591, 4,174, 688 | 768, 773, 832 | 1,018, 1,154, 730 |
| Its cut | 663, 50, 29 | 25, 221, 209 | 251, 41, 14 |

The failover's extra 3 s came in two of three runs of 0.3.0, and in none of the six later ones. Three of those six cuts still took over 200 ms, one of them on the quiet host.
The command's start took 571 to 1,080 ms in the two quiet runs.

## A warm switchover

Medians of the three runs. Causes are read from the code.

| Step | Floor | 0.3.0 | Now | Cause of what remains |
|---|---|---|---|---|
| Check | 0 | 101 | 14 | Storing the invitation |
| Fence | 2 | 2 | 5 | |
| Final point | 0 | 17 | 17 | Three rounds of calls and a controller read |
| Catch-up | 0 | 74 | 12 | Storing the point |
| Settle, beside the cut | 0 | 41 | 22 | Now hidden by the first lease |
| Open | 8 | 16 | 12 | |
| Between | 76 | 98 | 106 | The order's trip, the offer's, and three commits |
| The write gap, less the time from the fence to the open | 5 + w | 48 | 66 | The rest of the first lease's round trip, the probes' period, and w |
| From the last write to the last transactional producer | 10 | 474 | 381 | Not traced. Their look-up waits until the old writer has heard of the open, and each refusal costs a client's back-off of 100 |

Opening before the cut and the settling was not built. Here it would gain nothing while the lease takes longer than both, and the cut is what finds a copy that is longer than the final point.

## A late failover

| Step | Floor | Now | Cause |
|---|---|---|---|
| Check | 0 | 94 | The witness is asked before the seal, which cannot be undone. Going by its last heartbeat would widen the race with `continue-alone` tenfold, so it stays |
| Seal, beside the cut and the settling | 68 | 68 | |
| Cut | 0 | 17 to 157 | Quarantine and truncation, when there is a suffix, in code that has never run |
| Open, and between | 8 | 27 | |
| From the open to the last write | 5 + w | 310 to 570 | Not traced; likely the clients' back-off while they redial dead brokers |
| The last transactional producer | | Up to 3 s more | Not traced. It is as long as Kafka's delay for a group's first rebalance |

**A cut took about 600 ms in three of seven runs before the fix, and in none of three after.** The first guess, that a truncation wakes no follower, was wrong: it does. But a cut often replaces a last commit marker with an abort marker.
The log then ends where it did, so the shortcut for wake-ups that bring nothing let the followers wait out their 500 ms. That cause is from reading the code, and three runs do not prove it.

## Becoming promotable

Overlapping the rejoin's steps gained nothing that shows. They only wait for the mirror, which after raising its epochs needs the writer's metadata, an alignment, new connections and a first fetch: about six round trips by the code, where the floor counts two.

Arming used to change the link's version in the middle of a rejoin. That restarted every step, and one alignment that met it waited 5 s as after a fault. The standby now takes the arming last.

## Cold JVMs

In its first switchover the standby's driver loads about 80 classes and links about 260 lambdas, and the writer's about 70 and 130. Codecs are now prepared for every call, with no gain that shows. Lambdas can be linked only by running them, which would need a rehearsal.

## At 2 x 48

One profiled run of 0.3.0 on virtual machines with four cores, under load. Times are in ms.

| Step | Measured | Cause | Since |
|---|---|---|---|
| The command's start | 1,915 | A JVM on a busy client machine | `--await-yes` |
| Check | 1,520 | A status from all 96 brokers | The driver's own lag, and a greeting to its brokers |
| Fence; final point | 258; 477 | Four rounds, in which a call to a broker that is 80% busy takes 20 to 90 | Unchanged |
| Catch-up | 1,325 | The mirror's lag | |
| Settle, beside the cut | 468 | For 220 of that the driver built and encoded all 12,000 cuts for each broker, which used none | Not sent |
| Open; between | 660; 475 | Every broker applies the cuts while clients arrive | Unchanged |

For the next ten seconds a new writer's broker was 89 to 100% busy. About 1.3 cores went to Kafka's requests, 0.8 to the JIT compiler, and under 0.1 to Twinlog's threads.

The rejoin after the failover took 31 s, of which 10 retired transactions, 8 aligned and 9 waited for a point. The restarted broker that was sampled was 80 to 95% busy for most of it, with the compiler, Kafka's fetchers and the backlog.
Twinlog's workers used a tenth of a core. So those steps wait for cold, saturated machines; which call each waited in was not recorded.

Not measured: 1,000 partitions, many brokers on one machine, a silent region, a broker dying in mid-flip at full size, 2 x 30, and 50,000 topics.
