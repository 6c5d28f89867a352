# What bounds a backlog, and what it costs its neighbours

## Problem

`catch_up_ratio` was 2.13 to 2.20 against a target of 2.5. Beside a first copy, the worst partition's p99 lag was 700 ms against 110.
We tried three designs and kept none. Each pair of commits below ran in turn, three times, on an otherwise idle 32-core machine with the data in memory.

## Where a catch-up's time goes

One catch-up of 1.5 GB on 2 x 3 brokers, with every answer logged. The machine was busy and the data on a disk, so it took 1.5 s.

| Until, ms | |
|---|---|
| 90 | The order to resume reaches the brokers |
| 125 | All partitions are aligned |
| 320 to 900 | Backlogs begin to use their own connections. The thread that moves them waited for slow appends |
| 1,150 | The standby's leaders have every record |
| 1,500 | So have their followers, which fetch 10 MB at a time, on one thread for each leader |

The six follower threads used 1.9 CPU seconds, the 31 feeds 1.3, the writer's request and network threads 1.0 and the relay 0.6.
About a fifth of the bytes crossed twice: a feed goes on fetching a partition that has moved, until an answer holds it or half a second has passed.

## Two designs for catch-up

| Design | Commits |
|---|---|
| **Drop at once.** A feed forgets a moved partition at once, and the thread that moves partitions no longer waits for each one's append | fd02289 |
| **Quick start.** A backlog that the alignment found moves without waiting 100 ms | 854130f, which also asks for 4 MiB at first, and 1ce775e, which does not |

Medians of each run's rounds, in MB/s:

| Comparison | Before | After |
|---|---|---|
| Drop at once, 1.5 GB | 1,052, 880, 1,951 | 2,199, 798, 2,115 |
| Adding the quick start with 4 MiB, and the small steps below | 2,106, 1,917, 1,912 | 2,374, 2,122, 2,184 |
| Neither against both, without the 4 MiB | 2,172, 2,216, 2,198 | 2,392, 2,179, 2,121 |
| The same with 8 GB | 3,236, 3,197, 3,184 | 3,319, 3,284, 3,066 |

The second row looked like a win. We then took the 4 MiB out, since eight such answers would time out on a slow line, and the last two rows show no clear gain.
Their ratios did rise for 1.5 GB, from 2.78-2.85 to 3.13-3.19, but only because MirrorMaker was slower in those runs; we do not know why.
The writer's CPU fell from 0.82-0.93 to 0.61-0.81 s a GB for 1.5 GB, and not for 8 GB. That was too little for a change to the agent.

## The miss was probably the measurement

The first row has two speeds, whatever the commit. In the slow runs the standby spent 8 to 14 CPU seconds a GB, and in the others 3 to 4.5. We guessed that
a virtual machine pays for the first use of each page, and from then on wrote all free memory once before a comparison. None of the next twelve runs was slow.

The code without either design then gave ratios of 2.78 to 2.85, and 3.65 to 3.78 with 8 GB, where the start counts for less. Those runs also had
two pairs instead of four, so we cannot say how much of the difference from 2.17 is the memory. More follower threads were not tried;
`twinlog bench --broker-setting num.replica.fetchers=4` would give them to every contender.

## Lag beside a first copy

One first copy of 3 GB over a 60 ms line, with every answer logged. It had the first design, and its threads hardly waited for a core. The worst partition's p99 was 211 ms.

- **The line is not the cause.** After the backlog had moved to its [own connections](lanes.md), the other partitions' answers were on time at the median, and 53 ms late at p99.
- **The standby's followers are.** One thread fetches all of a leader's partitions. After an answer of over 8 MB its next large one came 51 ms later at the median, and
  after one of under 3 MB, 6 ms later. A record can wait for three such turns: the one under way, its own, and the one that reports it.
- The followers used 5.5 CPU seconds in the copy's 2.8 s, and the standby's compilers 5.1. The nodes' collector pauses were 17 ms at most.

So the third design, **small steps** (a453403), gives a backlog answers of 2 MiB and only Kafka's 1 MiB of a follower's fetch, while other partitions get records.
A first copy of 5 GB beside 2 MB/s:

| | No change | Drop at once | Drop at once, in the next comparison | All three |
|---|---|---|---|---|
| Lag p99, ms | 144, 855, 159 | 146, 155, 165 | 160, 142, 161 | 97, 94, 91 |
| The worst partition's p99, ms | 188, 971, 202 | 189, 193, 206 | 224, 178, 198 | 122, 107, 111 |
| The copy, s | 3.1, 8.4, 3.6 | 3.1, 3.3, 3.3 | 3.5, 3.5, 3.7 | 5.2, 5.2, 5.3 |

That nearly meets 110 ms, and makes the copy take half as long again. A rejoin has live traffic too, and already misses its target at full size. It would also
undo the larger share that [hot partitions' followers](lanes.md#what-the-first-run-at-2-gbs-showed) were given. We could not measure either at that size, so we took it out.
The earlier 700 ms came from a machine whose eight cores the copy filled.
