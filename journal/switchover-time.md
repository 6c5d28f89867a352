# Where a switchover's time goes

## The problem

At 2 x 48 brokers the report's phases summed to 1.6 s of a 5.1 s command. Nothing could be chosen on that, so the first step
was to time everything: the command's start, the checks, the opening, and as `between` whatever no phase covers. A scenario in
the simulation holds the sum to the true time.

The first whole account, on `wide` (2,000 partitions, 20 ms, one shared 32-core machine), in ms:

| start + connect | check | drain | fence | final_point | catch_up | cut | settle | open | between | Then until the last client |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,021 | 170 | 542 | 33 | 277 | 95 | 93 | 93 | 129 | 293 | 2,100 |
| 940 | 165 | 559 | 55 | 206 | 101 | 83 | 54 | 50 | 255 | 1,560 |

So no one step was slow. The rest came from a build that logged every call of the drivers, and from CPU profiles.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Skip the controller's 25 ms linger while a link flips | A commit took 31 to 43 ms, and now 4 to 11. The pause has six, reads included | Built. Kafka's setting for it would change every other write too. Only one batch is ever forced, since an append fails at ten |
| Match topics beside the final point | It was a round trip and a read inside `catch_up` | Built. No topic can change once the link is fenced |
| Flush offset commits beside the fence | One round to every broker less | Built |
| Build the codecs of a flip's calls when a link appears | Not timed alone. A broker's first flip took 1,462 ms and its third 1,089 | Built |
| Let Twinlog's calls pass Kafka's request queue | On `wide` at a load average of 90, the steps of the pause waited there 0 to 4 ms on average, and 37 at most | Not built: a hook for nothing |
| A class data archive for the command | Medians of nine at a load average of 160: 1.22 s to 0.82 s, and CPU 1.47 s to 0.79 s. On a quiet machine the whole start is 0.27 s | Not shipped: it needs a 20 MB file for each installation and JVM, to save about 0.1 s outside the pause |
| A shorter `drain` | Up to 500 ms, in which only new transactions wait | Kept. Each transaction that outlasts it is aborted |

## 50,000 topics

2 x 8 brokers, idle, one replica, a 60 ms line, on one machine at a load average of 60 to 140. The sum of the phases, for each
switchover in turn:

| | ms |
|---|---|
| 12,000 partitions in 100 topics, 2 x 6 brokers, before any change | 1,462, 1,337, 1,089, 1,059 |
| 50,000 topics, before any change | 6,930, 7,364, 5,440 |
| With the first four options, a link's topics cached, positions unsorted, and no encoding of the driver's calls to itself | 4,517, 4,017, 3,402, 2,859 |
| With the topic catalog and its plan kept across a change of phase, and stored cuts compared piece by piece | 2,980, 3,357, 2,580, 2,675 |

The machine's load differed from row to row, so these show the direction only. Each cause was one pass over every partition too
many: a round encoded the same cuts once for each broker, each change of phase made the writer rebuild and hash its catalog, and every
broker joined and compared 3.7 MB of stored cuts at each metadata change. What is left is about twenty passes of 30 to 100 ms on the
two drivers, of which adopting the final point is the largest, at 0.6 s.

The same runs found two faults.

- **The check passed with 28,000 topics missing on the standby,** since it looked only at the lag of those that existed. Writes
  then paused for the whole 30 s timeout. A standby may now lack 500 partitions. It cannot be none, or an application that
  makes topics all the time would block every switchover.
- **A flip's commit held its report three times.** By arithmetic, about 20,000 suffixes passed the 6 MB of a metadata batch, and the
  commit would have been refused for ever. Compression would only have moved that edge, and writing the lists to the history
  first would make a failover wait for that topic. A long report is now stored ahead in slices.

The cuts are still one commit, at about 75 bytes a topic, which bounds a link at about 70,000 topics.

On a later build, with 2 x 8 brokers for both sizes and a load average of 40 to 55:

| Sum of the phases, ms | 12,000 partitions in 100 topics | 50,000 topics |
|---|---|---|
| Four switchovers | 1,547, 1,332, 1,049, 1,052 | 3,034, 3,393, 2,564, 2,837 |
| A failover, 5 s after the kill | 664 | 1,213 |
| Its rejoin, before the arming | 1,814 | 5,358 |

So an idle switchover takes 2.4 times as long, where the aim was twice at most.

## Against the baseline, and a head start for clients

The old writer's epoch jump has each of its brokers apply a change to every replica just while it redirects clients. Holding it back by up
to 1 s leaves the new writer's first records unmirrored for that long, so both were measured.

One 8-core machine ran the three builds in turn, three times: `wide` with 2 x 3 brokers, 2,000 partitions, 300 producers, 60 groups, 20
transactions, 2 MB/s and a 60 ms line. It was saturated, and the command alone took up to 3 s to start. Each build ran its own drill, and the
newer two hold all other work of the same day. Seconds; each run has two switchovers.

| | Baseline | Jump at once | Head start |
|---|---|---|---|
| Write gap, first switchover | 4.2, 4.9, 5.5 | 5.5, 3.4, 2.5 | 2.6, 2.9, 2.5 |
| Write gap, second | 2.4, 2.6, 2.0 | 1.7, 2.9, 3.3 | 1.7, 2.2, 1.5 |
| Last write, first | 8.4, 9.5, 9.7 | 8.4, 6.3, 5.2 | 7.1, 6.1, 5.7 |
| Last write, second | 6.4, 7.6, 6.0 | 4.5, 6.9, 6.6 | 5.0, 6.2, 4.8 |
| Flip time, first | 8.4, 9.5, 9.7 | 12.9, 13.1, 13.1 | 13.5, 13.5, 12.1 |
| Flip time, second | 6.4, 7.6, 6.0 | 7.6, 9.0, 8.3 | 5.9, 7.0, 6.6 |
| Failover | 6.3, 5.3, 5.9 | 5.5, 6.0, 6.1 | 5.2, 5.6, 5.3 |
| Rejoin | Failed, 16.0, 36.8 | 16.7, 20.6, 14.5 | 13.8, 17.0, 14.6 |

The head start was kept: its gap was no longer in five of six switchovers, though the ranges overlap. It is the constant
`LONGEST_HEAD_START_MS`, and the middle column set it to 0. The worse flip times are the last readers', which the next section takes up.

## A slow reader that was the drill's

Late in the work, `wide` showed switchovers of 20.9, 13.3 and 8.5 s whose last write came within 4.2 s. The last reader was always a light
group. They had begun to ask for stable offsets, as stock consumers do. Kafka answers that only when the coordinator's earlier writes
are replicated, and up to 250 light groups asked in turn on shared connections, where real groups have one each. With one request for all
groups of a coordinator, the next run took 7.1, 5.1 and 4.1 s, at a load average of about 90.

Three more runs on the 8-core machine, not in turn with the baseline, then gave 9.2, 6.0 and 7.9 s for the first switchover and 4.9, 5.9 and
5.2 s for the second. Each run's worst write gap was 3.1, 2.3 and 2.3 s. In a first switchover the last light group still comes 1.8 to 3.3 s
after the last write, and we do not know why.
