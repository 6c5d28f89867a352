# Is the standby slow, or lost?

The longest wait, the return and the brake [were changed later](returning-at-full-size.md). Since 0.6.0 [one lost broker degrades nothing](only-a-lost-standby-degrades.md).

## The problem

A link degraded when any one receipt stood still for a second. At 2 x 48 that [happened all the time](bugs/degrades-at-full-size.md). And once degraded, a late log waited for nothing,
so a standby that carried a little less than the rate fell behind for ever. A lost standby must still cost only about a second.

## When to degrade

| Option | Verdict |
|---|---|
| A default of 3 s | Every death then costs 3 s, and the slowest copies below needed 5. Not run |
| A heartbeat from each standby broker | A broker whose disk or feed is stuck would pass for sound. Not built |
| Progress of the standby as a whole | Other brokers would hide a dead one. It is used only before a log's first receipt, when nobody knows who owes it |
| **Progress of the copy's leader,** in any log of this broker (`Progress`) | Chosen. A connection stands for the broker, so the call did not change |

A record still waits four times the patience at most. In a leader's first 30 s it is ten times: after both switchovers of [the first large run](rate-on-separate-machines.md) one pair of brokers needed 4.8 and 5.4 s.
**The price:** one copy that is stuck beside others that move now stalls its producers for 4 or 10 s, not 1.

To return, a log must stay within half of the first limit and a quarter of the second for 2 s. I tried 0.5 s: the unit tests then showed a return between two stalls, and one in the middle of a first copy.
Only a copy's new leader is spared those 2 s.

## Why copies were late

A sampler in each broker timed the followers and the receipts of every led partition apart.

| Cause | How it showed | Mend | Its test |
|---|---|---|---|
| Kafka's watermark waits for a follower that was caught up in the last 30 s, also outside the ISR | Two of three returns of a standby's broker stalled writes for 4.1 s, and degraded the link again | `AbsentFollowers` | `logs/follower_returns_behind.py` |
| A hot copy got 1 MiB in each round of a slow follower | Its wait was 4 to 9 s, where the p99 was 0.5. The cause is inferred | Those that filled their share get half of the answer | None |
| `replica.socket.receive.buffer.bytes` is 64 KiB | 2 x 6 brokers carried 160 of 250 MB/s, at a third of their CPU | The manual and `bench/node` set it to -1, with which they carried all | None |
| Calls of receipts are served in turn, and up to 1,024 could queue | Waits of 3.5 to 5.4 s at one slow broker, whose followers took under 1. The cause is inferred | `ReceiptPace` | `ReceiptPaceTest` |
| The mirror and its receipts wait in Kafka's request queue | By reading. Queues reached 309 requests at 2 x 48 | `Express` | `logs/mirror_passes_the_queue.py`: a receipt came after 3 of 40 queued requests, and after all 40 without it |
| Hosts took 50 to 65% of a machine | Every degrading without a fault in that run was at such a broker | None | |

`Express` does not help while the queue is full and clients share the peer's listener, since their network threads then block.

## Slowing producers

While the link holds, producers are slowed by their own windows. While it is degraded, `Overload` decides on each broker, and `Brake` halves the bytes.

| Option | Verdict |
|---|---|
| Let late logs pass only after a delay | It needs receipts, so an asynchronous link's switchover could not use it. Not built |
| Hold the answers | They would have to be drained at a fence. Not built |
| **Kafka's throttle:** answer at once, and mute the connection | Chosen. Clients show it in their metrics |

With 1 s a request at most, a producer of 500 KB/s only sent larger requests. It is now 5 s. A producer that fits 5 s in one request is still not slowed in bytes.
On a line that carries four fifths of the load, `logs/slowed_until_level.py` returned 26 s after the brake began. Without the brake it had not after 180 s.

## What went wrong

- The first form required a connection, which the log simulation's receipts lack. It broke that simulation on the main branch for half an hour.
- To save a write about 4 ms I sent receipts every 2 ms. That [gained nothing that could be measured](cost-of-a-synchronous-link.md#at-42-mbs-a-broker), and lengthened the queue at a slow writer.

## Left

1. An asynchronous link gets only `Express`. Nothing slows its producers outside a switchover, and `kestrel-local` was not run again.
2. A broker brakes by its own logs, also when a dead broker elsewhere keeps the link degraded. That lasts 16 s beyond its own catching up.
3. The protocol's simulation has lateness only as an event. `SlowOrLostTest` and `OverloadTest` simulate one broker, each with a weakened form that fails.

One test was replaced, and a model that had not written the change found it as strict. In `LatenessTest`, a lag of 800 ms that never returns became one of 1,200 ms, and stalls of 800.
