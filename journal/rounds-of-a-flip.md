# The rounds of a flip

## The problem

At 2 x 48 a switchover's command took 3.1 s and a failover's 1.9 s, against about 1 s for the whole flip. The report's phases hid the standby's part and every stored state,
so each driver now logs when its steps ended (`Flip times`), and `bench/flips` prints that beside the clients' times.

## What each change gave

`reference` on a synchronous link, 32 idle cores, ecf4d4e1 against the first form of these changes. One run each; the median of two warm switchovers, and one late failover. Each change has its own step, so one pair of runs tells them apart.
Times are in ms, and those of `reference-wide` are in brackets.

| Change | Step | Before | After |
|---|---|---|---|
| The check asks the standby's brokers once (`Holdings`), and neither the writer nor a status | The order until the check's end | 101 (120) | 4 (22) |
| The same question, asked from the fence on, proves the final point (`EarlyProof`) | The point's arrival until the answer | 18 (58) | 7 (14) |
| A switchover's coordinators get no cuts, and a broker is greeted only once it is slow | `PROMOTING` until settled | 33 (49) | 30 (**79**) |
| A failover asks the witness, its controller and its brokers at once | Its check | 95 (96) | 69 (70) |
| The hold goes by the order's answer from the witness | The check until `PROMOTING` | 148 (144) | 89 (90) |
| The promotion goes by the hold's seal | `PROMOTING` until the open is stored | 87 (78) | 59 (**104**) |

The third row shows no gain with three brokers. With 48 it spares 48 copies of all the cuts. The last gains nothing where settling takes longer than the trip.

## All together

The same rig, 4f2aac8f against 2ae0623f, three runs each in turn. The second also has the faster turn-round and faster transactions. Every promise held in all six.

| From the order, ms | Before | After |
|---|---|---|
| Switchover: every broker has its lease | 504, 534, 554 | 402, 412, 420 |
| Last write | 810, 796, 828 | 586, 591, 616 |
| Write gap | 573, 553, 593 | 445, 438, 471 |
| Last transactional producer | 1,362, 1,353, 1,416 | 1,169, 1,170, **1,462** |
| The first two flips: last write | 980, 1,019, 1,076 | 762, 804, 766 |
| `switchover_s`, the worst of four | 1,859, 1,899, 1,934 | 1,607, 1,580, 1,468 |
| Late failover: every broker has its lease | 324, 335, 336 | 273, 234, 250 |
| Last write | 601, 432, 579 | 539, 337, 387 |
| `failover_late_s` | 1,146, 1,417, 621 | 931, 565, 784 |

The ranges of the last two rows overlap. A failover has also gained a round, of 28 to 45 ms, which judges each open transaction.

## Why they are safe

- **The early proof** replaces waiting for the marks, and a dry run of the cuts, which mostly ran twice since brokers had yet to see the point. A leader lists a copy only if it is aligned and passes each of the rehearsal's
  tests. If it is replicated to the point in the point's epoch, the cut cannot be lower. The point is still stored before the answer. Anything else falls back to the rehearsal after 1 s, so no refusal has changed.
  Two weakened forms each lose records in the simulation.
- **Without the check's trip to the writer,** a cut line could hold the order and deliver it long after the command was refused. So it carries a deadline by the writer's own clock, from its last news.
- **The hold's look** may be 250 ms old. The witness itself checks the seal's boot, grants and deadline, and an older look only makes those stricter. The brokers are still asked after the hold is stored.

## At 2 x 48

One run at 600 MB/s, with those changes, on machines whose hosts took 40 to 65% of the drivers' time. So it shows where time goes, and not how much.

| Step, ms | Switchovers | Late failover |
|---|---|---|
| Check | 993, 773 | 114 |
| Fence; final point | 263, 96; 702, 641 | |
| The point's arrival until proven; until stored | 21, 419; 302, 49 | |
| Until `PROMOTING` | 144, 131 | 249 |
| Cut and settle | 415, 409 | 475 |
| Storing the open; every broker's lease | 69, 92; 243, 363 | 327; 369 |
| The median partition's first write, from the order; the last | 4,700, 3,860; 9,250, 8,730 | 1,580; 11,450 |

A wrong guess: that the short check would be the usual one. It was not taken either time. Any change of an ISR voids the topics' digest, and the worst partition was seconds late; the log did not say which it was.
Now a missing digest costs only the trip to the writer, and a level standby is not asked to be close. In one later switchover at this size, on other hosts, the check took 168 ms and the final point **1,218**; every broker had its lease after 2,476.
That run's failover took 1,444, of which 572 passed between settling and the stored open.

## What still grows with partitions

CPU time of one thread, for 12,000 partitions in their first use and later, and for 50,000.

| Work, ms | First | Later | 50,000 |
|---|---|---|---|
| Writing the cuts as JSON (264 KB); reading them, in every broker | 24; 24 | 8; 10 | 20; 24 |
| Asking for the final marks (786 KB) | 13 | 4 | 13 |
| A bundle of all partitions, which the final point no longer makes | 30 | 7 | 18 |

The final point is also sent, stored and read once. In all that is about 0.1 s of a pause of 2, so naming the point in place of the cuts was not built. The rest is waiting for the slowest of 48 brokers, about ten times in a row.
A drill with 2 x 8 brokers and 6,000 partitions filled the machine and did not end in 200 s, on either commit.

## Options that were not built

| Option | It might gain | Why not |
|---|---|---|
| Send the point before the held answers have left | A round trip | Only without transactions. The final point first waits for decided commits, which takes two |
| Send the standby's holdings to the writer, which then needs no second trip | 65 ms | The point would be stored only after the handover, so a new driver would have to fetch it from the old writer |
| Ask for the lease during the promotion | 70 ms | A promotion that sticks could no longer be taken back with its transactions open |
| Store only the marks that moved | Little under load | With no dry run afterwards, one missing mark would cut committed records |
| A static class archive for the command | 1.08 CPU s became 0.99, on a loaded machine | Far from 150 ms |

## Left, in order

1. Transactional producers are the flip time: on `reference` they need 750 ms after the open, and plain writes 190. [Most of that is the client's](transactions-at-a-flip.md).
2. The final point waits for markers. The new coordinators could finish decided commits instead, as after a lossless failover. Then the first option above pays, and the fence's round can join the hold's.
3. [Some faults in mid-flip](a-silent-standby.md) still pause writes for over 10 s.
4. A first flip's promotion takes three times as long as a later one's, in code that has never run.
5. Not timed on the final code: `reference-wide`, release 0.3.1 beside it, and a dead region with no operator. The simulation opens within 450 ms of either lease.

## Tests that changed

A second model read each.

| Test | Change |
|---|---|
| `SynchronousTest.aWriterThatDegradesJustBeforeTheSealKeepsWriting` | The writer degrades while the order's look is on its way, since the hold no longer takes its own |
| `SimNetwork`, for `LastResortTest` | In single stories a call moves on from a dead broker, as the client does. The story had passed by a chance of 8 in 9 |
| `SimStamps` | **Looser.** It expects no stamp once an operator replaces a standby that has deleted its link. A new seed had that after the witness's restart, so that nobody knew the stamp. The exemption does not require the restart, since a replacement takes a new seat at the witness. [It now does](a-silent-standby.md#checks-of-the-simulation-that-changed) |
