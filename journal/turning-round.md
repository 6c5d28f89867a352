# The mirror turns round

## The problem

After a synchronous switchover the new writer answers nothing until the old one has copied it. The old writer waited to hear of the open, slept up to 1 s, waited for the lease, and raised its epochs.
Then it needed six round trips: metadata, the description, TCP, the greeting, the timing and the first fetch. At 60 ms the floor is about 100 ms from the open, and the target 200.

## Options

A spike copied at the old epochs and raised them later. That needs followers to take batches above their leader's epoch, and every election in between to be simulated. It was not built: the raise can
instead overlap the promotion, and then no rule of the logs changes. It waits until the other cluster is known to be promoting, since a copy that has lost its tap no longer follows its source's log start.

## What each change gave

An idle machine of 32 cores, 2 x 3 brokers 60 ms apart, 750 partitions. Six builds ran in turn, three times, with four switchovers each. Each build adds one change to the row above.
Raw connections to the new leaders retried every 10 ms. The times are ms from the open until 12 partitions had each acknowledged a write, or one group a commit. They leave out the fence and the clients' own moves.

| Build | Writes, first flip | Writes, later flips: median (range) of nine | Commit, first flip | Commit, later flips: median |
|---|---|---|---|---|
| 42182bb5 | 1,235, 1,357, 1,192 | 1,294 (1,240-1,354) | 929, 748, 883 | 342 |
| Raise during the promotion, and no sleep | 750, 679, 734 | 446 (407-910) | 728, 743, 736 | 369 |
| The description waits at the new writer for the open | 660, 716, 672 | 477 (429-922) | 672, 724, 685 | 365 |
| Leaders found, and feeds and receipt lines dialled, at the handover (`TurnRound`) | 541, 560, 646 | 404 (352-524) | 666, 672, 651 | 329 |
| The first shadows made at the handover (`FirstShadows`) | 699, 656, 656 | 426 (342-539) | 563, 663, 547 | 350 |
| A connection dialled for the alignment, and the short offsets log | 516, 725, 516 | 393 (374-456) | 482, 739, 538 | 355 |

- The first change is nearly all of the gain. Dialling ahead ended the flips of about 0.9 s, of which there were 6 in 18 before and none in 27 after.
- The waiting description gained nothing here, where a promotion takes 30 to 115 ms. It is meant for the long promotions of large clusters, which were not timed.
- The first shadows gave the first commit about 100 ms, and may have cost the first writes as much. The last row is within the noise.
- Later commits gained nothing, since shadows never waited for the raise.

**The target is missed by a factor of two.** In one traced flip the promotion ended 93 ms after the handover, so little could overlap it. From the open: the raise was applied at 110 ms, the copy aligned at 192,
its first records came at 274, and their receipt left at 314.

## The backlog of the offsets log

A standby writes every copied commit into its own offsets log, and Kafka compacts only closed segments of 100 MB. All of it must cross before a group is answered.

| Option | Finding |
|---|---|
| Copy it back before the fence | It needs a mirror that runs on a writer, into shadows that a late coordinator may still read. Not built |
| **Roll the standby's log at 1 MiB, and let Kafka compact it** (`OffsetBacklogs`) | With 60 MB in one partition, the first commit took 883 ms instead of 1,297; one run each |

The old shadow is then copied again from nothing, which costs a [stale](stale-shadows.md) one no protection. My first form called a method that Kafka 4.3 has in another class, and so stopped the agent there. Only the whole suite showed it.

## At a broker's real share

Twelve probes of 750 partitions hid the worst case. The second rig has 2 x 5 brokers and 1,250 partitions, so each leads 250 and holds 750. It writes to **every** partition. Branch `mirror-ab` has its scripts.

| Wait, found by reading | Change |
|---|---|
| Finding and dialling the leaders took four round trips from the handover, longer than a small promotion | The mirror is made at the fence, and only dials until the handover |
| The raise waited a round trip, to hear of the promotion | It starts at the handover. A copy that it outranks still follows its source's last log start |
| A follower that has the new epoch before its leader sleeps for 1 s. One that has it last waits out a fetch of 500 ms | `NewEpochs` shortens both for 3 s, after any new epoch of a copy |
| A stream's first request went alone, and its answer was usually empty. A partition that joined later waited behind up to 500 ms of held requests | The writer reads past held requests, and a change counts at once. Each answer says how many later requests it knows |
| The thread that starts receipts blocked for the writer's metadata. An emptied feed hung up | Metadata is read aside, feeds are dialled beside the comparison, and stay for 5 s |
| At a first switchover the feeds came before the new writer knew its peer's listener, and kept a send buffer of 100 KiB | The kernel sizes all buffers until the listener is known. The sandbox's relay hides this, so it was not measured |

An idle machine of 32 cores, ms from the open, four switchovers a run. The brokers were cold: nothing was written between the flips. The last four rows each take one change out, in one run.

| Build | Writes, first flip | Writes, later flips | A commit, later flips | `FOLLOWING`, later flips |
|---|---|---|---|---|
| b4404e4f, two runs | 1,041, 955 | 802, 823, 853; 784, 779, 756 | 309 to 355 | 716 to 824 |
| All changes, two runs | 765, 716 | 504, 647, 425; 701, 734, 470 | 239 to 302 | 452 to 655 |
| Without `NewEpochs` | 836 | 599, 671, 532 | 229 to 313 | 426 to 663 |
| Without dialling at the fence | 866 | 502, 652, 547 | 236 to 281 | 426 to 624 |
| Without overlapping requests | 939 | 772, 621, 596 | 232 to 299 | 602 to 849 |
| Without the early raise | 917 | 792, 608, 581 | 245 to 262 | 495 to 638 |

Together they gain about 0.2 s. **No single one stands out of the noise in later flips;** in the first, each is worth 70 to 220 ms. Every copy was aligned 60 to 180 ms after the open of a later flip,
so most of what is left comes after that.

With 8 s of writing before each flip, one run each, and all other work between the two commits. The host took much time from the first run.

| Build | Writes, first flip | Writes, later flips | One write to every partition, with no flip |
|---|---|---|---|
| badc8761 | 1,421 | 847, 1,315, 698 | 183 to 235 |
| 8497bc91 | 819 | 569, 465, 506 | 156 to 200 |

So a later flip costs 0.3 to 0.4 s more than the write itself, and **the target of 0.2 s is still missed.**

## At 2 x 48

Two switchovers at 600 MB/s, on machines of eight cores, some of which lost over half their time to their hosts. The times are ms from the handover until a broker's last copy, from its `Mirror times` line.

| | The open | Raised: median, worst broker | Topics aligned | Shadows renewed |
|---|---|---|---|---|
| First flip | 470 | 500, 1,973 | 722, 2,219 | 2,045, 4,567 |
| Second | 600 | 553, 934 | 739, 1,343 | 1,607, 2,619 |

The median broker can copy 140 to 250 ms after the open. Both flips still degraded the link, each for a wait of 4 s at one slow machine. **Coordinators wait 1 to 1.5 s longer than topics.**

## Left

1. The shadows' renewal: their backlog, a truncation and a second alignment for each that was compacted, and a controller commit. It was not split by step. Copying them back before the fence would leave only the commit.
2. The raise takes 0.5 s at 2 x 48, and is hidden only while promotions are as slow. Copying at the old epochs would remove it.
3. A change of the standby's leader still needs the writer's metadata, the comparison and the first fetch: three round trips. Reusing routes for 3 s was written and taken out unmeasured, since a seed of the log simulation then lost its fault.
4. The rejoin's steps after a switchover run one after another, 1.3 to 1.6 s at 2 x 48, and its first recovery point takes 3 to 5 s more. Degrading starts them all again.
5. When a feed hangs up, Kafka warns once for each request that was held: about 80 lines on each of the 48 brokers in that run.
6. Not timed: TLS, and 100 MB in every offsets partition. The log simulation's links are never `LEVEL`, so it does not run `TurnRound`. No test has a log start that waits as the epochs rise.
