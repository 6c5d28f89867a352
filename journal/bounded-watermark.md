# The standby's receipt bounds the high watermark

## The problem

A failover took back records that clients had been told of. The shelved 0.4.0 held [answers and readers one by one](receipts.md), with five hooks for readers alone,
and still missed `acks=1` and a transaction's records. A spike showed that one hook on `UnifiedLog.maybeIncrementHighWatermark` makes Kafka hold all of them itself.

## The design

| Part | Class | Rule |
|---|---|---|
| The local mark | `log.LocalMarks` | What Kafka's watermark would be. The stream, alignments and recovery points read up to it. It ends with its leader epoch |
| The bound | `receipts.BoundedWatermarks` | The lower of the mark and what the `Ledger` allows. The mark is noted before the lease is asked, so ends taken after a return cover all that passed |
| Receipts | `mirror.CopyReceipts`, `ReceiptLine`; `receipts.ReceiptKeeper` | A copy's watermark, while it has a tap. A ledger lasts for one link, generation and leader epoch |
| Lateness | `core.receipts.Lateness` | One clock for each log, fed by a review every 25 ms while anything waits |
| Writes | `receipts.HeldWrites`, `network` | `acks=1` counts as all; markers time out after 1 s; [requests overlap](overlapping-requests.md) |

## Choices

| Question | Chosen | Not built, and why |
|---|---|---|
| Bound `__consumer_offsets`? | No. The coordinators' answers wait in `Receipts.crossed`, each for its own link | The spike bounded it, and groups outside the link froze with an isolated writer. Lifting the bound passes the watermark to followers |
| How does the stream read beyond the watermark? | To the log's end, trimmed at the mark that was taken before the read. It walks those headers anyway | A hook in Kafka's read path, as in the spike. A mark taken after the read would make every busy partition look like a backlog |
| What starts the clock? | While the link holds, only records that somebody waits for. While it is degraded, any that the standby lacks | One measure for both. The first alone returns in the middle of a first copy. The second alone degrades for an idle partition's new leader, as the spike did |
| A sound log in a degraded link | Passes each record after 100 to 250 ms, and does not become late by that | Calling it late at 250 ms, since a link with that round trip could never return |
| A log with no receipt in a degraded link | Passes at once | 250 ms for every write of a lone writer's first 3 s |
| The writer's own pause | The clock gains at most 250 ms between two reviews | Real time, by which a frozen broker wakes to find every log late. Reasoned, not staged |

## What went wrong

- **A rejoin showed the suffix.** The bound ended with the writer's phases, and the rejoin raises epochs before it truncates. A drill's reader got all 61 unacknowledged records.
  The watermark now stands still until the copy is aligned.
- **A held write outlived its lease.** It kept its connection for its timeout, so default clients took 31 s to leave an isolated writer, against 8.8 s on an asynchronous link.
  It is now refused when the lease ends. `logs/unacknowledged_suffix.py` failed on both counts before.
- **A rolling restart of the standby degraded the link,** in two of two restarts, for about 3 s each. A restarted broker takes its partitions back cold, and needed over 1 s to align.
  The old leader now says that it has handed a copy over, which gives the next one 3 s.
- **A switchover could refuse a write that had crossed,** if its receipt came after the handover. I first left that, since a receipt has the shorter way. With receipts held back on the line,
  the producer got `POLICY_VIOLATION`, which is final (`flips/held_writes_at_a_switchover.py`). The final marks now wait for the watermark too. That may add up to a round trip to the pause, which was not measured.
- A wrong guess: librdkafka with `retries=0` would report `NOT_LEADER`. It reported nothing in 25 s, so that case sends its write by hand.

## Figures

One run, before the last three fixes: 2 x 3 brokers 60 ms apart, one librdkafka producer at about 190 records a second over 12 partitions. The machine's load was 35 to 75 on 32 cores.

| | p50, ms | Longest, ms | Degraded |
|---|---|---|---|
| Steady | 96 | 198 | No |
| 50 new topics, written at once | 90 | 192 (2.3 s for the new topics) | No |
| Two of the writer's brokers restarted in turn | 127 to 143 | 2,647 | No |
| Two of the standby's | 129 to 139 | 1,630 | At each start |
| A switchover, and back | 139, 107 | 1,571, 1,492 | No |
| A writer's broker killed | 437 | 9,943, which is Kafka's session | No |
| A standby's broker killed | 78 | 1,737 | For 11.7 s |

A second run after them, at a load of about 110, restarted the same two brokers of the standby with no degrading and at most 1,245 ms. Its switchovers took 1,221 and 1,282 ms of a write.

A third, with a producer without idempotence, restarted all three brokers of each side in turn and switched over and back. Nothing degraded the link, and the switchovers lost and doubled nothing.
The longest writes took 2,533 ms (the writer's restarts), 1,177 ms and 1,398 ms.

Each of three rules was taken out once: without the ISR's, `logs/follower_below_the_standby.py` fails; without that of `acks=1`, `logs/held_for_the_standby.py`; and without the test of a receipt's epoch, `ReceiptsIT`.

Throughput, and each change's gain by itself, were not measured.

## What is left

1. [A table](traps-and-applications.md) says what is not shown on processes. An added topic is [outside the bound until it has joined](topics-enter-and-leave.md).
2. **The log simulation has no receipts.** `MirroringHooks` does not weave the hooks of `receipts`, and `ReceiptLine` dials real sockets.
3. The 3 s of a copy's new leader rest on one message from the old one, which is not repeated if its connection fails. The link then degrades, which is safe.
4. A write with `acks=1` that [outlasts the start of holding](protection-states.md#verdicts-that-turn-out-wrong) is refused. Only a unit test shows that.
5. A dead broker on the standby [is fenced early](a-dead-standby-broker.md), but mostly still degrades the link.
6. A new leader's first receipt takes most of a second at 60 ms, which is most of a switchover's pause. Its steps (metadata, alignment, two new connections) were not timed.
7. Receipts pass through Kafka's request queue and a worker. [At full size](synchronous-on-separate-machines.md) that queue may be the larger part of a write's wait. [The cost](cost-of-a-synchronous-link.md) misses its targets.
