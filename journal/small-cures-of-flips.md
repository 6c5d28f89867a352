# Three waits of clients at a flip

## Classic groups formed twice

After a lossy failover a dismissed group formed with its first member, and again with its second. The first hears of that at its next heartbeat. A spike on 0.3.1, with ten groups of two and one failover each way, had
all members assigned after 3,074 ms as it was, and after 138 ms when a group waited for its former size. [The journal](dismissing-members.md) had that rule, but only the shelved 0.4.0 had its code.

The size is in the memory of the broker that settled the group (`AwayMembers`). A coordinator that moves forms it with the first member, as before. A lossless failover dismisses nobody, so a default link does not meet this.

## Dead members after a switchover

A consumer that is stopped with the old region and replaced in the new one waited out its predecessor's session, 45 s by default. A lossless failover already gave unheard members a short session when a newcomer joins (`UnheardMembers`).
A switchover now does too, and so do streams groups.

- The short session lasts until 7 s after the promotion at least. A member of the consumer protocol beats every 5 s, and its first beat goes to the old writer.
- Further newcomers do not prolong it. Each used to start it again.
- The price: a living member whose heartbeat interval is over 5.5 s must join again, if a newcomer comes before its first heartbeat. No request tells that interval.
- A successor on the consumer protocol learns of its partitions at its next heartbeat, so meanwhile it is told to beat each second.
- A successor waits 5.5 s from its own join, plus that second. So it misses 10 s from the open if it joins more than 3.5 s after it.

## The look-up of a transaction coordinator

After a handover the old writer held `FindCoordinator` until it had polled that the new one had a lease: 59 to 103 ms on 0.3.1. Java's producer then sleeps 100 ms. It is now answered at once, so that it sleeps while the link opens.
If it still comes too early it is refused, looks up again and sleeps again, which ends at most 100 ms after the opening. Other libraries and groups still wait, since they back off for longer after a refusal. The gain is reasoned, and has not been timed.

## Tests

| Cure | Test |
|---|---|
| Forming once | `forms_once_after_a_failover.py`, which fails on 0.3.1 |
| Dead members | `ShortSessionsTest` for the times, and `replaced_at_a_flip.py` for a switchover. In one run of that, successors on both protocols read after 6.2 s. No replacement was timed at a failover |
| The look-up | `FollowingTest` checks who is kept waiting, and not the gain |

## What is left on the pause

A settlement still does work for each group and each transactional ID of its coordinator. Those are spread over the brokers, and run beside the cuts. At 2 x 48 with 3,000 groups and 500 transactional producers,
one switchover's cuts took 282 ms and its settlement 415. It was not timed with 20,000 transactional IDs. The larger wait comes after the open: a coordinator answers only once [its shadow is renewed](stale-shadows.md), which took 1 to 1.5 s there.

[The light group that needed 17 s](synchronous-on-separate-machines.md) after a failover was not traced, since that run's records are gone. A light group joins nothing, so no session delays it, and it counts as reading only once it is given a new record.
In a later failover at that size the last one read after 7.2 s, and the last write came after 11.5 s.
