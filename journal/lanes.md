# How many connections to the writer

## Problem

With [twin leaders](twin-leaders.md) a broker has one peer. One connection is cheapest, but it has one TCP window, which
is 4 MB on a stock kernel and so at most 67 MB/s at 60 ms, against the 42 MB/s that an average broker needs. Loss makes it
far less. And a first copy's large answers would stand in front of every other partition.

## Options

| Option | Outcome |
|---|---|
| A fixed 4 or 8 connections | Not built: pays for their requests at every rate, and a backlog still delays its neighbours |
| Align again to change connection | Not built: it stops the partition for several round trips |
| Move a copy between feeds, once the new one is connected and has no long poll waiting | Chosen. The log is still a prefix of the same leader's, so the move costs one round trip |
| Backlogs on connections of their own | Chosen (`Detour`) |
| More connections for level partitions while large answers come late | Chosen (`Width`). Small late answers do not count: they mean a busy broker, which more requests would make worse |

## What the first run at 2 GB/s showed

The network between those machines was congested, with round trips of up to 500 ms inside a site. The standby fell
960,000 records behind while a third busy, and status gave 0 ms for the worst partitions.

- **The 0 ms was a wrong answer.** Lag in records counted up to the standby's high watermark, but lag in time only up to
  its leader's log end. Both now count to the high watermark.
- **That points to the standby's own followers**, though we did not watch them. They got 1 MB of a partition for each fetch, and a hot
  partition took 9 MB/s. A copy with a backlog now gets its share of the whole answer. Our first suspect had been the
  control of answer sizes.
- That control could collapse too: it halved at 750 ms of delay and grew only below 250 ms, whoever caused the delay.
  For backlogs the limits are now four times that, and status adds the time that an answer queued.
- The shadows waited behind records, and every recovery point waited for them. They now get a connection of their own when
  the line is busy, and go first in follower fetches.

## A shadow on a slow lane

`kestrel-crash`, seed 867402 at f4bfcec, failed `no-reread-below-commit` 90 times. The failover undid commits that were 5.2 to 8.8 s old, all in one partition of the group
offsets. Its shadow had got nothing for 10 s, while three others from the same broker were 0.1 s behind. That broker's plain partitions were up to 21 s behind.
A shadow left the shared lane only for a lag of its own, and came back when its detour ended. On a slow lane it hears of no lag. That is read from the code: the run does not record lanes.

| Option | Why not |
|---|---|
| Always a lane for the shadows | A second stream from each broker in steady running, whose CPU we did not measure |
| A lane above some number of partitions | The number would be a guess |
| A lane while any partition of that broker is on a detour | Chosen. It is what the manual already said. `FetchPathIT` times out without it |

A lane on which no partition hears of any lag can still hold the shadows up.

The same seed at 9e3f15b passed that rule, and failed because its rejoin took 124 s, where the drill waits 120 and the first run took 82. The broker that was killed in it was the
driver, and needed 70 s to load its logs. The switchover took 63 s against 50, with a system test running until it began. One run each, at a load average near 300, cannot say
whether the further connections made anything slower, or whether the fix is why the rule held.
