# Only a lost standby degrades the link

This replaces the rule of [slow-or-lost](slow-or-lost.md), by which any one broker of the standby could end the protection.

## The problem

[At 2 x 48 and 2 GB/s](full-size-0.5.1.md) a default link degraded after 14 s, and never became level again. On 2 x 12 it degraded seven times in two minutes, and with `--degrade-after 10s` never.
No machine had paused. But nearly every time, the late broker had been "last heard" a second before. It had one connection for receipts and no heartbeat, and stopped sending while as few as two calls were
unanswered. Those answers travel beside the records, of which 5 to 9% were resent. No record shows which connection stalled, so both kinds are covered.

## Receipts

| Option | Verdict |
|---|---|
| Wait for no answer at all, and delete `ReceiptPace` | The plan, given up: it was built because stale calls queued for 3 to 5 s at a slow writer. Now the gap grows by 100 ms for each call too many. With 50 and 70 ms, a writer that takes 100 ms a call got queues of 1,020 and 1,000 ms in `ReceiptPaceTest` |
| Two connections at the full pace | Twice the writer's work for receipts, about 500 calls a second for each pair of brokers. Not built |
| The same, but only the one that was last answered sends at the full pace | It notices a stall only after a round trip, and the two must agree. Not built |
| **A quick connection and a steady one,** which know nothing of each other's news | Chosen. The steady one sends every 25 ms at most, so a stall of the other adds that much. Receipts only rise, so their order does not matter |

A writer of 0.5.1 takes each connection for another broker, and each change of the sender for progress. So the second is dialled only once every node speaks version 7.
A heartbeat's refusal is ignored, since lines are dialled before a switchover has opened the new writer.

## Records

On a synchronous link the writer answers a lane at least every 63 ms, with records or without. So 300 ms of silence need no word from the writer.

| Option | Verdict |
|---|---|
| Move the copies to another `Feed` | It needs the mirror's thread, which looks every 400 ms when calm, and a lane's number would no longer say where a copy belongs. Not built |
| Dial when the silence begins | Two round trips, or six with TLS and SASL, and a lost SYN costs a second. Not built |
| **The feed swaps its connection for a `Spare`,** and asks again from its copies' ends | Chosen. One spare serves all lanes from a broker |

The spare must first have answered within 100 ms over a round trip, since the silence began. Otherwise the writer is frozen or the line is full, and sending the same bytes again only harms.
`LaneSilence` doubles the 300 ms while replacements follow each other closely. A spare starts with TCP's small window, which takes about eight round trips to grow to 42 MB/s. That was not measured.

`logs/slow_is_not_lost.py` stalls each busy connection for 5 s, in each direction. With 0.5.1's code the link degraded at least three times, at a patience of 2 s.

## When to degrade

Waiting longer risks no promise, so the only question is what a wait buys. For one broker it buys the protection: the others take over in a second or two, while a degraded period lasted 31 s at 2 x 48.

| Option | Verdict |
|---|---|
| A default `--degrade-after` of 10 s | It kept 2 x 12 protected, but every lost line would then stop all writes for 10 s |
| Degrade only the late partitions | One such partition makes the failover lossy, for its transactions and every later offset too |
| A receipt from `min.insync.replicas` | Kafka may elect the third replica, and the others then truncate |
| The writer's brokers vote on whether their receipts move | With three brokers a side, one frozen follower stops every writer's receipts. And several writers may hang on one broker of a smaller standby |
| A heartbeat is enough | A line that is cut only towards the standby would cost 10 s. `LostStandbyTest` shows that |
| The standby names the follower that it waits for | It says no more than that the sender lives and hears the writer, and whatever else holds it up has the same limit. Not built |
| Degrade at once if the standby cannot replace the broker | A pause of 2 s would again end the protection wherever an ISR is at its minimum. Not built |
| **Count the standby's brokers that any writer hears,** by receipts or by heartbeats that say how long their sender has had no bytes (`Hearing`) | Chosen. It rides on the round that `WholeWriter` made anyway. Only a broker that misses somebody starts one |

One copy that stands still for 10 s degrades the link as before. `Lateness` used to report the shorter limit first, which would now have hidden the longer one for ever.

## A broker that may not be fenced

[Early fencing](a-dead-standby-broker.md) is refused where the standby writes another link, has topics of its own, or needs the replica. Kafka's session then ends 7 to 10 s after the death, by reading, which is too near the limit.
So the controller takes the broker out of the copies' ISRs alone, by the same step of Kafka's that fencing uses. That plan was once given up, since a watermark also waits for an unfenced replica that was caught up lately.
`AbsentFollowers` now forgets that of any replica that has just left the ISR. A dead driver still stands until its session ends, which delays changes of topics but no receipt.

## Figures

Each is one run. The first two are of 2 x 3 brokers 60 ms apart, on one machine at a load of 70 to 150.

| Run | Degraded periods | Also |
|---|---|---|
| One broker frozen for 2 s, three times | 0 | Acknowledgements paused for 1.6 s at most |
| `by-hand/routine_keeps_zero_loss.py`: a kill, a lasting freeze, a loss of power | 0 | The longest writes took 1.25, 1.75 and 0.78 s. **The restarts stalled longer than the deaths:** 2.6 s after the kill, and 1.75 after the loss of power. That was not traced |
| 2 x 12 machines at 500 MB/s, five minutes from a cold start, with two switchovers, a kill and a freeze of 6 s | 0, where 0.5.1 had seven in two minutes | No sound broker was fenced. **This draw lost only 4% to its hosts, so it is the kinder one.** It also had the new pacing, so no change's gain is known by itself |

There, spares replaced 60 connections in nine minutes. Of 19 in steady running, 11 were between one pair of brokers, after 300 to 500 ms. Thirty were in a rejoin's catching up, where the writer was only busy.
With the old rule put back, `logs/standby_broker_dies.py` fails at its first pause.

## Left

1. Nobody watches the brokers of a standby that is `DEGRADED`. If its writer holds already, a death then stalls writes for Kafka's session.
2. A standby of two brokers has no two watchers. One death used to cost it 1 s and its protection, and now costs up to 10 s.
3. If one broker of the standby leads every copy and shadow, its loss looks like the standby's, and degrades the link after 1 s.
4. A line that is cut for only some of the writer's brokers costs their partitions 10 s.
5. A broker that is slow, but answers, slows its partitions for as long as it is. [A design](round-a-gray-broker.md) goes round it.
6. A spare's answer does not show that the writer is free to read, so a busy one's lanes are replaced in vain, and their bytes sent again. A degraded link could do without spares.
7. `Width` still doubles the lanes whether or not that helped. Writers at 2 GB/s had a median of 11. Strain that comes and goes looks like help, so a rule needs a measurement on a lossy line first.
