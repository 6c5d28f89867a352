# Level without the recovery point

## The problem

[At 2 x 48](full-size-0.5.1.md) a standby needed 28 and 32 s from `HOLDING` to `LEVEL`, where the floor is two round trips. It waited twice for the recovery point, a barrier across all 96 brokers, and then for its
logs' starts, which follow that point. The starts took about 21 of the 28 s. A lossless failover uses neither: it keeps every log and shadow to its end. And while one commit was stuck, the standby never became level.

## The ends

Whatever passed without a receipt did so before `HOLDING`, and lies below its log's local mark from then on. So any end that is taken later proves it, each at its own time, and the writer remembers nothing.

| Option | Verdict |
|---|---|
| Each standby leader asks its source, and the driver adds up the copies that are done | The plan. It needs a call to each source, a round of its own, and a list of the writer's logs that is known to be whole. The beats have all three, and know when a leader's end is unsettled. Not built |
| The age of the replicated ends, as `AskBacklog` gives it | Two lines, but a `Track` keeps its ends an eighth of the point's lag apart, so a stalled point would still delay it. And it remembers what a copy had before it lost its tail |
| The writer's receipts | A ledger's receipt never falls either |
| **`EndsToReach`:** the first whole beat's ends, against reports that each copy's present leader has made since | Chosen. One beat needs an answer from every broker of the writer within a second, and that is all that is left of the barrier |

A copy that shrinks after it was done ends `LEVELLING` as before, or is found by the last look at the copies, and the commit of `LEVEL` is a compare-and-set. Topics that `link alter` added still wait for their first marks,
since any failover would keep them closed until then.

## The starts

The standby cannot tell a `DeleteRecords` of the degraded period from retention, so it must keep every start.

| Option | Verdict |
|---|---|
| One of `ConfirmedStarts` for each partition | 12,000 records in the metadata log for each return. Not built |
| One note a broker | A round more, and a later leader must search all notes. Not built |
| **One note, in the commit of `LEVEL`** | Chosen. It costs no round, and about 20 bytes a partition. Each `LEVEL` replaces it, and only a lossless failover reads it. That needs the same `LEVEL`, so the note needs no epochs to stay out of another history |

A switchover must not read it: it may follow a truncation, without the standby having been level again. It takes the starts from the final fetches, as before.

## Promotable after a switchover

An old writer is level from its handover, and `failover` always knew that. Only `status` said otherwise, for 22 to 26 s. `LinkState#standsReady` now says so, and the new writer no longer reports `unarmed`.
`check` on the old writer still fails until it has rejoined. The runbook has scripts wait for that before a switchover, which would otherwise be refused after 10 s on a large pair.

## Checks

`ENDS_FROM_BEFORE_HOLDING` breaks the protocol's simulation. That has no logs, so `EndsToReachTest` has the unsettled leader, the shadows and the stale report.
`flips/level_without_a_point.py` levels beside a stuck commit, and fails over. Without the note, five deleted records returned. By the old way it was not level within a minute.

## Left

1. It has not been timed. On 2 x 12 the old way took 5.1 s.
2. A compacted copy that is being made again counts as whole only once the point covers it, and one that the writer's start has overtaken waits for the point before it empties itself.
3. The rejoin's `usable_point`, and so the next switchover, still wait for the point. Dropping that step is not enough: in `FOLLOWING`, `SafeEffects#safeOffsets` takes every offset for safe if none is stored.
