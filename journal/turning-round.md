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

## Left

1. Time it at 2 x 48, with TLS, and with 100 MB in every offsets partition.
2. Align while the raise is applied, and keep the tap when only the local epoch rose: about 160 ms here, and it would serve the standby's elections too.
3. Put the alignment's proof into the first fetch: one more round trip.
4. Changes of leader do not dial ahead. The log simulation's links are never `LEVEL`, so it does not run `TurnRound`.
