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
