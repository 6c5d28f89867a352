# Staying level among 48 brokers, and returning

The brake and the longest wait [were replaced later](pushing-back.md).

## The problem

At 2 x 48 and 2 GB/s a default link [degraded with no fault](bugs/degrades-at-full-size.md), and [did not return](bugs/no-return-at-full-rate.md). [The rules](slow-or-lost.md) had been simulated for one broker only.
The logs of [those runs](rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f) show this:

| Seen | Count |
|---|---|
| Degraded since a record had waited 4 s, while its broker made progress | Twice in steady running |
| Degraded since a standby's broker made no progress for 1 s | Twice at a cold start, and once 3 s after a switchover |
| Brokers that braked in run b | 39 of 48, in 57 tries. Most ended after 16 s, the least for one that no longer lags at its next look |
| A broker whose tries ended after 4 and 8 s, and which then rested for a minute | One, in both degraded periods. Only a period without a receipt ends a try so soon |

So brakes went on for a moment's lag, and probably went off where they were needed.

## What changed

`ManyBrokersTest` runs the real `Lateness` and `Overload` for 48 brokers. Its lines, producers and the driver's question are models. "Before" is all the old rules together.

| Change | Its scenario | Before | Now |
|---|---|---|---|
| A record may wait 10 s, or four times a longer patience. The special first 30 s are gone | Every 10 s one copy stalls for up to 5.5 s | Degraded after 34 s | Level for the 600 s |
| A log that was never late may lag a quarter of that | Some copy is always over 1 s behind | Never returns | After 5.4 s |
| A brake needs a lag at two looks in a row | Such stalls on a degraded link | Brakes after 6 s | Never |
| A broker that has caught up keeps its brake on until the link returns | Each broker has a log whose connection carries 70 to 95% | Never returns | After 54 s |
| Rates and standing still are judged over 8 to 16 s | One broker, and lumps every 3, 4.5, 6 and 7.5 s | 88 s; never, three times | 55, 43, 64 and 40 s |
| A try that is over halfway after its minute gets another. A rest is as long as its try, up to a minute | `OverloadTest` | | |

The last change is in the mirror. An answer tells where the source ended when it was sent. So a copy seemed level while its backlog was on the line, went back to the shared connection, and had it all sent again.
It now stays until its answers queue for under 200 ms (`Detour`). `logs/slowed_until_level.py` traced each look, on an overloaded machine:

| | Records lacked, every 4 s of one run | From the brake until the return, s |
|---|---|---|
| The new brake alone | 1306, 1175, 832, 695, 399, **680, 651,** 369, 118, 93 | 34, 36, 48 |
| With the copy's rule | 1661, 1443, 1226, 1009, 692, 474, 258, 6 | 21, 29, 29 |

## At full size it was not enough

[One run](flips-at-full-size.md) had these rules at 2 GB/s, on machines that were not picked as the earlier ones were. The link degraded 4 s into the cold start, and had not returned after 280 s and 70 tries of the brake.
Four of the five writers that resent most packets said that slowing would take too long. Retention was 45 s, and overtook copies. **The other brokers slowed their producers for nothing,** since none knows that another has given up.
That is the case for one brake for the link, below. At 100 MB/s the link never degraded without a fault, with the new rules or the old, so no run on separate machines shows their gain.

## The prices

- One copy that is stuck beside others that move stalls its producers for 10 s, not 4. A client whose `request.timeout.ms` is 5 s retries once meanwhile. A lost broker still costs 1 s.
- A broker that needed its brake for ten seconds may keep it for the whole minute, if another keeps the link degraded.
- A brake begins 4 s later, and outlasts a standby that stops by up to 20 s.

## What went wrong, and what was left

| Idea | Verdict |
|---|---|
| Only the longest window | It includes the time for which the standby was away. One traced run began its brake 12 s late. The last two periods now count too |
| Ask whether all of a broker's logs catch up, by their sum | Light logs that had just caught up hid the hot one for 12 s. Brokers' minutes then did not overlap enough, and the simulated link never returned. Only those that still lag count now |
| More patience on cold brokers | A standby's broker that dies then would stall writes beyond the target of 1.5 s. Not built. The reason now says when that broker was last heard |
| One brake for the link, run by its driver | It would keep all minutes in step, and slow brokers that need nothing. It needs a change of protocol. Not built: **brokers that begin over about 20 s apart can still miss each other** |
| Return and level by replicated ends, not by the recovery point | Levelling took 19 to 28 s [while repeated markers barred the point](faster-transactions.md#what-grows-with-the-brokers), and 3 to 6 s under load since that was changed. Its second wait is needed: a log's newer start queues behind an older one. Not changed |
| Several connections for one partition | Not built. A partition that needs over twice what one connection carries keeps the link degraded |

## Replaced tests

`LatenessTest` and `SlowOrLostTest` expect 10 s where they expected 4, and `OverloadTest`'s failing try begins one look later. A model that had not written the change read them, and found them as strict.
