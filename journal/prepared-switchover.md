# The prepared switchover, of which only the parts without stored state are built

## The problem

At 2 x 48 a switchover took 11 s against a limit of about 1. With the sites 500 ms apart, where round trips can be counted, the last write came after 7 to 9 of them. Three would do: fence, last receipts, hand over.

## Today's rounds

A trace of twelve switchovers, 2 x 3 brokers, 48 partitions, in round trips. The machine's load was 80 to 130, so local times mean nothing.

| Step | Round trips | Rounds to every broker | Waits for |
|---|---|---|---|
| The order crosses | 0.5 | 1 | |
| Fence and flush, side by side | 0 | 1 | |
| Final point | 1.1 to 4.8 | 3: hold, mark, release beside the controller's read | A commit's decision, and then its markers, to get their receipts |
| The point crosses, is stored and answered | 1, **or 2** | 0, since the proof runs from the fence | In 4 of 12 flips, by the timing, a dial |
| News of the handover | 0.5 | | |
| Cut and settle | 0 | 1 | |
| First lease | 1 | | |
| Clients are told and write | 2.2 or more | | The old writer's raise, alignment and first receipt |

## Built

| Change | Gain |
|---|---|
| The standby keeps a question at the fenced writer (`HandoverNews`) | From the handover to the promotion, less the order's way, the floor is 500 ms. It took 487 to 664, four of six over 560, and now 514 to 553 |
| The old writer's question for its clients waits for the first lease (`HeldDescriptions`) | From the open to the last write: 1,187 to 4,071 ms, median 1,330, and now 1,093 to 1,217, median 1,140 |
| Its first comparison waits for the news | A spike renewed the shadows after 2.2 to 2.6 round trips instead of 4.2 to 5.2. From the open to the last transaction: 3.9 to 7.5 s, and now 3.0 to 5.7 |
| Hot partitions drain before the fence (`Drain`) | A quiet partition's longest write on a full line of 1 MB/s: 2.7 s, where 0.5.1 took 13.6 |

The first three were in one run of six flips, against one run without them under a higher load. So each figure is only the step that its change acts on, and none is proof. The drain's is one run.

On an idle machine of 32 cores, `reference` on a synchronous link 60 ms apart, the three together ran in turn with the commit before them. Each figure is the median of a run's four warm flips, in ms.

| | Before | After |
|---|---|---|
| From the order to the last write | 644, 624, 622 | 518, 574, 544 |
| Of that, after the open | 238, 230, 249 | 168, 180, 171 |
| The last transaction | 1,301, 1,171, 1,192 | 1,052, 1,110, 1,124 |
| From the point's adoption to the promotion | 82, 80, 80 | 80, 86, 80 |
| The last write of the two cold flips | 1,118, 782, 812 | 759, 850, 846 |

The first run before had a busy host. So the gain lies after the open, about one round trip, and **the kept question gains nothing in the median at 60 ms.** Cold flips gained nothing. The three were not timed apart.

**Why the news was late.** A call needs a connection of its own, and at the handover the mirror takes every idle one to the driver's peer. The news then dials, or the next heartbeat overtakes it.
I read that from the code, and the delays fit; I did not log the dials. A pool of its own would still dial whenever a heartbeat is under way, so the standby asks instead.

**Sending clients on at the handover** would gain another half round trip. It strands default clients if the new writer falls silent, so they still wait for its lease.

### The drain

| Option | Verdict |
|---|---|
| The brake that halves all producers | A full line already paces them, and it slows the quiet ones too |
| Less room for each log until the backlog is small | One batch of 256 KB is most of a second on such a line, and the backlog never settles |
| Close whichever log is behind, at each look | On many brokers some other log always is, and the drain might not end |
| **Close those that are behind at the first look** | Chosen. What is left only shrinks, and they stop no longer than they did in the pause |

My first form drained from a lag of 1.5 s. A test from the full-size runs objected: there some partition is always that late, and a drain costs a round and overlaps nothing. It now begins above 3 s.
**The aim was twice the time on an empty line, and it is 2.3 times** (1.2 s there). The drain took 9 s and the pause 0.35. I suspect the hot producers' first burst on the new writer, which admits 2 MB a broker unmeasured:
the same quiet partition waited 6.5 s at another time in that run, probably as their load began. That was not traced.

## Designed, not built

Each needs the protocol's simulation, with a death at every point.

1. **Dial ahead.** The driver's peer keeps four idle connections, and the fence needs more. That is a round trip inside the pause, and four or five with TLS and a login. It needs no state, and should come first.
2. **`WRITING` with a prepared order.** It is stored with a deadline, and raises no term. Under it the topics are matched and changes to them held, the copies shown fit, the shadows made and the reverse connections dialled.
   Degrading, a change of names, the deadline or a new driver drop the order, and nothing else needs undoing.
3. **The handover carries every log's end,** and the standby stores no point first. That saves the catch-up's round trip and the driver's work for each partition.
   Receipts are no proof, since a ledger's never falls. So each leader compares its copy with its end at the cut, and a shorter one stays closed until the old writer has refilled it.
   The ends must be stored with the handover, for a standby that hears late. *Weakened:* a copy loses its tail after the preparation, and opens.
   The price: an unfit standby is found after the handover, when only a take-back helps, and no longer before it.
4. **The first lease is asked for beforehand,** and granted with the handover: one round trip. But a take-back rests on the new generation never having had a lease, so it would become a lossless failover that waits that lease out.
5. **The old writer copies at its old epochs,** and raises them later. That takes the part which grows with partitions out of the pause, and is the riskiest.

Leaving decided commits to the new coordinators must wait for owed commits: it splits a commit's markers over two generations.
I also left the final point's last round where it is. Sent beside it, a point that then proves broken would already be stored on the standby, where a lossy failover would cut by it.
