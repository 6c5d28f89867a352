# Shortening a flip for 0.3.0

In 0.2.1 a small switchover paused writes for six times its floor, and the old writer could not be promoted for 4.1 s after it.

## Method

eb40e25 (0.2.1) against 670fa3a, three runs each in turn, on 32 otherwise idle AMD EPYC cores that the rig kept 4 to 37% busy. 2 x 3 brokers, one controller a side,
60 ms between all sites, and default Java clients. One producer writes every 20 ms, and another writes to every partition as soon as the first stalls. Groups of both protocols read.
The write gap runs from the stored fence until the last partition's acknowledgement. The probe is not in the repository; `twinlog drill --profile reference` has its shape.

At 48 partitions a run has two cold switchovers, four warm ones, two with five transactional producers, and a failover 5 s after the kill. At 1,000 it has two cold ones,
three warm ones and the failover, with lighter probes. Each number is a run's median, in ms.

| | 48, 0.2.1 | 48, now | 1,000, 0.2.1 | 1,000, now |
|---|---|---|---|---|
| Warm: write gap | 364, 319, 360 | 220, 212, 232 | 518, 500, 532 | 425, 342, 379 |
| Read gap | 559, 557, 603 | 232, 225, 283 | 563, 602, 522 | 304, 303, 302 |
| Gap between offset commits | 706, 713, 716 | 329, 338, 360 | | |
| Flip time from the order | 755, 705, 767 | 438, 413, 450 | 762, 766, 740 | 605, 532, 568 |
| Flip time from the command | 1,552, 1,349, 1,385 | 916, 833, 947 | 1,562, 1,407, 1,397 | 1,139, 1,024, 1,063 |
| From the open until promotable | 4,144, 4,138, 4,140 | 636, 547, 636 | 4,149, 4,142, 4,139 | 1,507, 1,476, 1,524 |
| With transactions: plain clients, from the order | 1,236, 1,230, 1,183 | 457, 430, 446 | | |
| A short transaction's first commit, from the order | 1,180, 1,462, 1,929 | 616, 547, 593 | | |
| Gap between offset commits | 744, 712, 708 | 340, 329, **728** | | |
| Cold: write gap | 468, 439, 408 | 279, 292, 336 | 613, 699, 582 | **712, 700, 655** |
| Flip time from the order | 884, 796, 854 | 518, 504, 574 | 886, 910, 852 | **954, 915, 904** |
| The slower of the two | 952, 843, 952 | 527, 575, 628 | 993, 1,116, 886 | **1,296, 1,185, 1,178** |
| Failover: flip time from the order | 473, 443, 641 | **688, 691, 645** | 532, 649, 708 | **664, 884, 700** |
| From the open to the last write | 224, 239, 183 | 187, 180, 164 | 346, 434, 368 | 283, 249, 163 |
| From the open to the last read | 300, 214, 474 | **467, 493, 446** | 238, 447, 482 | **465, 661, 499** |

**The probe failed all six runs of 670fa3a, and none of 0.2.1.** It allows no repeated record, and at the failover its readers went back by 15 to 342 records, at most 7 s of traffic.
That is what [dismissing members](dismissing-members.md) does: they resume from their last commit. It reported nothing before the failover, and nothing else at 1,000 partitions.
At 48 only its first five findings were kept. The drill's checker did not run on these flips.

## A warm switchover, step by step

Medians of the three runs. The cut and the settling now overlap. Causes are read from the code.

| Step | Floor | 48, 0.2.1 | 48, now | 1,000, now | Cause of what remains |
|---|---|---|---|---|---|
| The command starts, connects | 0 | 510, 131 | 395, 89 | 422, 97 | The JVM. `--await-yes` moves it before the flip |
| Check | 0 | 99 | 94 | 101 | It still crosses the line |
| Drain | 0 | 2; 505 with transactions | None | None | |
| Fence | 2 | 2 | 2 | 5 | |
| Final point | 0 | 17 | 14 | 18 | Rounds of calls after the fence |
| Catch-up | 0 | 128 | 72 | 87 | One round trip, in which the standby confirms the ends |
| Cut | 0 | 7 | 8 | 31 | A pass over all partitions |
| Settle | 0 | 83 | 21 | 51 | The coordinators' writes |
| Open | 8 | 16 | 14 | 14 | One controller commit |
| Between the steps | 76 | 108 | 91 | 99 | The order and the handover each cross the line and are stored |
| From the open to the last write | 5 + w | 19 | **46** | 144 | w, one write to every partition. Why it grew at 48 is not known |
| From the open to the last read | 10 | 237 | 74 | 76 | Clients' metadata and first fetch |

## What was changed

These were **measured together**, with all other work of the release. The last column names the figure that each was aimed at, and is no gain by itself.
Only the [outages](automatic-failover.md#measured) and [the command's start](command-start.md) have figures of their own.

| Change | Commit | Aimed at |
|---|---|---|
| A switchover stays armed | 579c09a | Time until promotable |
| The fenced writer sends its catalog's digest, so the standby need not call back | ebaa477 | Catch-up |
| Coordinators settle beside the cut | ebaa477, 8046387 | Settle |
| The old writer answers waiting consumers at the handover | 02d256f | The last read |
| No client is sent back to a writer known to be fenced | 96581f7 | The last write |
| Waiting requests are looked at every 2 ms, not 10 | 96581f7 | The last write |
| No drain, since [transactions cross](crossing-transactions.md) | efdb81f | Flip time with transactions |

## What is left

- **Three one-way trips in the pause, where the floor has one.** The [one-message handover](automatic-failover.md#the-one-message-handover-was-not-built) could leave two writers.
- **The cut and the settling precede the open,** and grow with the partitions. Opening first was not built.
- **The check's round trip** adds to flip time, though not to the pause.
- **A failover's readers are later.** They now join their groups again, which is the price of skipping nothing. A client's log bore that out in one later run. A classic member had read 2 ms after the last write. One on the new protocol took 430 ms from finding its coordinator: about 90 ms
  in requests, and the rest in four waits of up to 100 ms inside the client, before it reconciled, acknowledged, checked its offsets and fetched.
- **Cold flips at 1,000 partitions are slower.** The cause was not looked for.
- **Becoming promotable** takes four to nine times its floor. The old writer's rejoin was not timed by step.
- None of the gain has been shown [at full size](separate-machines-0.3.md).
