# What limits a rejoin's copying

## The problem

[At 2 x 48](full-size-0.6.md) a rejoin with 45 s of backlog took 108 s, and the median broker took in only 173 MB/s against a load of 127. [On 2 x 12](dozen-on-slow-machines.md) one never ended under load.
We looked for a window, a lane or a fetch size that was too small.

**That guess was wrong, and 173 MB/s was no limit.** It is the mean over the whole 123 s: 127 x (123 + 45) / 123. Any broker that catches up at all shows it, however soon.

## Where the time went

One rejoin on 2 x 12 separate machines at 280 MB/s, on 261a66a9, with each partition's end and each thread's place sampled every second. It took 61 s.

| Brokers | Took in, MB/s | Idle, % | Their copies had caught up after, s |
|---|---|---|---|
| Nine sound ones, in the first 6 s | 195 to 341 | 9 to 18 | 10 to 26 |
| One whose source was starved | 186 | 31 | 30 |
| Two whose hosts took 40 to 50% | 140 to 190 | About 10 | 42 and 50, and their followers later |

| Step | s | What it waited for |
|---|---|---|
| Until `partitions` | 3 | |
| `partitions` | 15 | Each suffix's entry in the history, whose followers fetched it beside the backlog |
| `usable_point` | 33 | The two slow brokers, as leaders and as followers. Sound leaders had their records for up to 20 s before those did |
| Until the writer held again | 8 | The same two |
| Levelling | 1 | |

So sound machines copy at four times the load and are then nearly full, and the rest is the tail of the slow ones. Nothing went round those, since no bypass began in a rejoin.

## Options

| Option | Verdict |
|---|---|
| Larger windows, more lanes | No. The feeds waited for bytes 95% of the time, and the starved source had 10 MB queued on each lane |
| The partitions that are furthest behind go first | Not built. A full broker ends no sooner for its order |
| **[Go round a slow broker](round-a-gray-broker.md) in the rejoin after a failover** | Chosen. It is the step that a silent broker already causes there. A switchover's rejoin still moves no leader, since clients wait for it |
| Judge followers by 300 ms there too | No. Two followers that are both as busy as can be drift that far apart by chance, and each would be accused by half of its leaders |
| **By 1.5 s while the link is degraded** | Chosen. One at half speed is that late after 3 s. A bypassed one still returns only within 300 ms |
| **The history and the quarantine go by the coordinators' fetcher** | Chosen |

## Runs

`bench/probes/UnevenMachines.java` with `-Dscene=rejoin -Dbrokers=6 -Drate=60 -Dseconds=35 -Dslow=east/104:0.14:0.06:31`, which leaves one cold broker 0.3 of a core. Three runs each, in turn, given up after 50 s. The first pair's host was busy.

| | Until level, s | The bypass began, s | Writes meanwhile: 99%, s |
|---|---|---|---|
| Before | Over 50; 48.5; 39.4 | Never; 35; 35 | 16.3; 0.4; 0.4 |
| With the bypass | 48.2; over 50; 27.1 | 13; 14; 15 | 0.4; 0.3; 0.3 |

**That shows the bypass beginning sooner, and no clear gain in the whole.** A broker that starved is a poor model: `partitions` took 18 to 28 s in five of the six runs. By reading, new leaders are asked only in its next round, which waits up to 15 s for the slow broker's answer.
On the real slow machines such steps took under 3 s. The fetcher's gain was not timed.

### On separate machines

One more rejoin on 2 x 12 at 280 MB/s, of 23 GB, on 9978faf6. That has the bypass, but not the history's fetcher. **It took 138 s, and the drill gave up on it at 120.**
Two slow brokers were gone round after 12 s, and eleven of the twelve had caught up after 40. `partitions` again took 15 s.
The twelfth copied from a broker of the *new writer* whose host took 60%, and gained only 9 MB/s on the load. Its hottest partition fell further behind for 110 s.

| Next | Not built, since |
|---|---|
| Copy a backlog from the writer's followers, which hold the same bytes below the watermark | Alignment, epochs and receipts all name the leader. It is the cure for that run |
| Slow that broker's producers sooner | [The rule](slowing-only-what-is-late.md) leaves alone a backlog that would be gone in ten minutes, on purpose |

## Left

- The target of 15 s, for 35 s of backlog at a quarter of the full load, has not been run.
- Each step still asks every live broker, bypassed or not, and a slow one coordinates its share of groups and transactions.
- A slow broker of the new writer limits its twin, and nothing goes round it.
- Slow brokers beyond a sixth are waited for.
