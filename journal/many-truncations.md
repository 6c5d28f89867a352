# Truncating every copy at once

## The problem

After an unclean election in 12,000 partitions the standby's last truncation came 19 s later, and a rejoin took 20 to 36 s. The targets are 3 s, and the backlog's time plus 3 s.
The floor is two round trips to notice and compare, two synced appends to the quarantine, one to the history and a controller commit: about 0.3 s.

## What was found

A flight recording of one standby broker that led 250 of the truncated partitions, on an overloaded machine:

| Its threads waited for | Seconds, summed |
|---|---|
| Reading the quarantine's index | 514 |
| Appending to the quarantine | 77 |
| The history | 3.8 |
| Truncating | 2.3 |
| The three commits of notes | 0.3 |

I had expected the fsyncs. Readers of the index were meant to share one read behind a lock. But each save asks three times, and a thread that has its answer retakes the lock before those that wait.
So most questions were a call of their own, all to one broker.

| Change | Why |
|---|---|
| Questions to the index share a read by batch (`SharedWork`) | The above |
| A broker's alignments with different sources share their event and notes | Their number grew with both clusters' brokers. The shelved 0.4.0 [had this](the-writer-paces.md#an-unclean-election-in-every-partition) |
| The names of a link's attachments are listed once for each change | Each alignment, and each renewal of a lease, sorted them all |
| A key's version is matched only if it is not ours | A pattern was compiled for each key at each change, on every node |
| New epochs skip the controller's linger | 25 ms for each wave |

## Figures

An idle machine of 32 cores, 2 x 5 cold brokers 60 ms apart, 1,250 partitions, two runs each in turn. The changes were timed only together, and with those of the [turn-round](turning-round.md).

| | b4404e4f | Now |
|---|---|---|
| A rejoin with a suffix in every partition, order to promotable, s | 5.8, 5.5 | 4.1, 4.1 |
| Its step `partitions` | 5.0, 4.6 | 2.3, 3.3 |
| The writer loses power, and about 1,170 copies are truncated: the first, s from noticing | 1.2, 1.3 | 1.4, 1.8 |
| The median | 2.4, 1.9 | 1.8, 2.1 |
| The last | 3.0, 4.0 | 3.5, 3.7 |

**The election gained nothing on this rig.** Its writer's brokers return one after another, which the times include, and five sources make few notes. It has not been run at 2 x 48.

One rejoin ran at 2 x 48 and 600 MB/s, on brokers that had just restarted, with 3,236 truncations. The median broker had aligned all its copies after 8.2 s, and the last after 16.5.
It then **did not end for two minutes, until the load stopped.** The partitions that the first point lacked fell from 196 to one hot one. The stragglers whose source could be found came from the two
writers that lost most time to their hosts, 57 and 63%. Each had about 700 MB to send beside its live traffic. That they were simply too slow is likely, and not proven: no bytes were counted.

Two other guesses did not hold. The first point's target does not move unless commits are stuck, and none was reported. And answers do not shrink away: with a source stopped for 180 ms in every 200,
a hot backlog still came at about 3 MB/s, in one run. Stopped for 190, it came at 0.2 MB/s beside 40 other backlogs.

## Left

1. Run the election at 2 x 48.
2. A partition has one connection, however far behind. A starved source gives each connection few turns.
3. In that rejoin no broker had aligned before 5.6 s, about when the slowest coordinator had retired. A suffix with an open transaction waits for every coordinator's note.
4. Each suffix has a thread, two synced appends and an entry in the one partition of the index. Saving a broker's suffixes in one batch would leave two appends for all.
5. A follower truncates one log after another on its fetcher's thread, and replicates nothing from that leader meanwhile, not even the quarantine.
