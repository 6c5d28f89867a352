# The prepared switchover, which stores no preparation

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
the same quiet partition waited 6.5 s at another time in that run, probably as their load began.

It was that burst. Hot and quiet copies began on one connection, and a copy with under 2 MB of backlog leaves it only after 2 s. The old writer knows which of its logs had to drain, so **their copies now start on the lanes for backlogs.**
One run each on a busy machine: 5.4 s with the inherited rate alone, and **0.64 s** with this, beside controls of 1.3 and 0.7. The stall as a hot load begins, with no flip, remains: 2.4 and 10 s in those runs.

## Taking the raise out of the pause

The second switchover at [2 x 48](full-size-0.6.md), in ms from the fence, by the drivers' and the mirrors' own lines:

| Final point | Handover | Open, with leases | Old writer's epochs raised | Topics aligned | Shadows renewed |
|---|---|---|---|---|---|
| 412 | 642 | 1,010 | **1,380** | 1,490 | 1,350 to 2,640 |

So the raise ended 0.4 s after the opening, and it alone grows with the replicas. A shadow that is copied again needs three commits of the controller, which queued behind it on every broker's metadata thread.
Saving the lease's round trip would have gained nothing.

| Option | Verdict |
|---|---|
| Raise before the handover | The writer could no longer reopen, since its batches would be in a later band |
| Raise, and go on stamping batches with the old epoch | Clients would see an epoch above the new writer's, and refuse its metadata |
| **Copy at the old epochs, and raise later** (`LateRaise`) | Chosen. It was thought the riskiest, and took one argument of an existing hook |

It is small because a copy's own epoch never enters its log's history, so an election before the raise is like any other on a standby. And every way out of a rejoin raised the epochs already.
The raise now comes once the clients have crossed, in slices, since a raise of all would only move the stall. A slice's copies are aligned again, which costs their writes two or three round trips once.
Keeping their taps would save one of those, and was not worth a new rule. A link under 1,000 partitions raises as before, within the promotion. That bound is a guess from the two rigs.

### What each change gave

An idle machine of 32 cores, 2 x 3 brokers 60 ms apart, 1,200 partitions, 90 MB/s, 24 transactional producers, logs in memory. Six drills of five switchovers each, with a switch for each change that went by the generation.
Each row adds to the one above. The ms are the median and the range of six warm flips. The first drill's host was busy, and it missed its rate; it is counted, and has most of the worst figures.

| | Handover until the last copy is aligned | Order until the last write | Write gap | Last transaction |
|---|---|---|---|---|
| Before | 525 (425-1,121) | 1,604 (1,209-2,677) | 1,312 (971-2,127) | 2,428 (2,064-3,871) |
| The new writer inherits the rate | 504 (442-1,082) | 1,563 (1,306-2,411) | 1,320 (1,004-2,019) | 2,623 (2,156-3,755) |
| **The late raise** | **270 (256-422)** | 1,336 (1,165-1,954) | 1,073 (870-1,712) | 2,330 (2,104-3,454) |
| The first recovery point waits too | 247 (219-379) | 1,219 (984-1,724) | 872 (800-1,267) | 2,531 (2,160-3,966) |

- Only the first column's gain is beyond the noise. The last write gained about 0.3 s, and **the last transaction nothing.** The three first flips with all changes took 2,001 (1,726-2,597) to the last write, against 2,253 (2,199-3,425).
- **Inheriting the rate gained nothing here,** where no write was held for a second. It is on for what [the full-size trace](last-clients-of-a-flip.md) showed, and has not run there.
  In `PushbackTest`, with receipts each 400 ms, a broker takes 84 MB and more in its first second, against 15.
- **Nor did the later first point show by itself.** A round holds every commit until the slowest has landed, which at 2 x 48 took 0.4 to 3.1 s just then. It puts the end of the rejoin off by 5 s at most, as the late raise does anyway.
- Shadows were renewed later with the late raise, since they now shared a comparison with 400 topics. They have their own now. In six first flips at half the rate, the last was renewed after 586 to 798 ms, against 1,051 to 1,501; that is no fair comparison.
- **Making the first shadows at the fence was taken out again.** Their creation seemed to slow the final point (355, 359 and 643 ms, against 281, 312 and 478), and none was renewed sooner.

### Checks

The log simulation's synchronous seeds now hand over level, and stop before the raise, so that elections, crashes and compaction strike there. Without the follower's hook no write is answered before the raise.
In the protocol's simulation every second seed is large, and no rejoin may end unraised. `LateRaiseTest` kills the driver, the controller or the new writer every 40 ms, and fails if a take-back counts on an early raise.
On processes, `flips/copied_before_the_raise.py` holds the raise. **Faults before the raise have only been simulated,** and the drained partitions' lanes have no system test.
A drill with `jvm_options = -Dtwinlog.large.link.partitions=1`, `mode = sync` and `fault_moments = opened` stages such faults; one was stopped after its first flip, unchecked.

## Not built

**A stored preparation.** Flip time counts from the order, so whatever is prepared after it only moves time from the pause to before the fence, and adds a round trip and two commits.
What pays is to be ready always, or to put work off until after the opening. Neither needs a new state.

| Step | It would gain, at 2 x 48 | Why not yet |
|---|---|---|
| The handover carries every log's end, and the standby stores no point first | 200 ms | An unfit standby is then found after the handover, when only a take-back helps. Receipts are no proof, so a shorter copy must stay closed |
| The first lease is asked for beforehand | 120 ms, now that the raise no longer hides it | A take-back rests on the new generation never having had a lease |
| Decided commits are left to the new coordinators | 300 ms | It splits a commit's markers over two generations, and must wait for owed commits |
| Shadows are made, or emptied, while the link is steady | The first flip's creation, and two of a compacted shadow's three commits | A late coordinator may still read them |
| More idle connections to the driver's peer | A round trip in a third of the flips, or four with TLS and a login | Not tried |

The final point's last round stays where it is. Sent beside it, a point that then proves broken would already be stored on the standby, where a lossy failover would cut by it.
