# The one-message handover (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. [The rounds of a flip](rounds-of-a-flip.md) has the switchover of 0.5.0.

## The problem

0.3.0's pause held five one-way trips, not the three that [its entry](flips-0.3.md) counted. Two confirm the final point and one hands over. Two more fetch the new writer's
first lease, which staying armed had added. That is the entry's unexplained 46 ms from the open to the last write. And clients were sent ahead only at the handover.

An [earlier attempt](automatic-failover.md#the-one-message-handover-was-not-built) was dropped because it could leave two writers.

## Options

| Option | Trips | Verdict |
|---|---|---|
| Keep the confirmation, and let the first lease request wait at the old writer | 3 | No new safety argument. But clients still leave late, and they need about 80 ms to move. Not built |
| The old writer goes to `REJOINING` at once | 3 | It would have to serve the mirror and its catalog as a standby. If the standby failed over instead, it would have to go back a generation, or drop a suffix unasked. Not built |
| The old writer stays `FENCED`, and marks the order as offered | 3 | Chosen. Mirroring, the catalog and the final point work as before, and clients leave at the offer |
| The same, with a lease before the standby holds the point | 1 | Would save about 35 ms at 60 ms. But then any slow standby has had a lease, and its take-back waits 4 s and aborts open transactions. Not built |

In the chosen design the lease's round trip hides the cut, the settling and the open. The earlier handover stays in the code: it serves upgrades and every doubtful case, since it can reopen with no witness.

## Why it is safe

An offered writer has the next generation's ticket. So it takes no lease, grants the new writer's, and raises the witness's floor. It never reopens, for a second reason too: its clients have seen the next band's epochs.

The hazard was a standby that never heard of the fence, fails over and grants its own leases, while the old writer takes the link back and does the same.

- **Letting the witness decide failed on paper.** A restart between the two seals makes it forget the first.
- **Storing the request is not enough.** A restored standby lacks it, and the request may still be on its way.
- **So an invitation also expires.** It carries a stamp of the writer's clock, and counts only if the fence is stored within 2 s of that. A standby grants its own leases only if it read its writer as open
  at least 2.1 s after it saw the invitation, or after its own start. Nothing has to clear a refused invitation.

An old writer that hears of a promotion rejoins by itself only if the new writer is armed. After a failover it is not, and the old one is deposed as usual.

## What the tests found

- Three weakened rules break an invariant: an offer taken without its point, an invitation that is not stored, and a failover that passes for the offer. **20,000 seeds missed the second,** until a fault was aimed at the invitation.
  The expiry has only a scripted test; no random run has a restore quick enough.
- Seed 197 of the first version never converged, for an older reason: a restored writer gave a new change the number of a forgotten one, and its standby stayed paused.
- Seed 6855 of b81502c7 restored an offered writer beside a cluster that was installed again. The refusals did not say that a failover is the way out.
- The system test of the take-back passed in its class and hung alone. A link's first writer has no shadows, and its coordinators waited for them for good. 0.3.0 has that too, by its code.

## The pause's budget

The default timeout went from 30 s to 8 s, so that with a take-back any one fault pauses writes for under 10 s. A budget of 2 s would fail every switchover with a stopped broker, whose lease takes 4 s.

Replacing a dead driver in a second was not built for the fence and the catch-up. Its partitions have no leader until Kafka notices after 9 s, so no other driver could finish sooner.
