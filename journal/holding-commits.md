# Holding commits (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. Release 0.5.0 [holds what coordinators say](holding-coordinators.md) instead.

**Problem.** Kafka answers a commit once it is decided, before any marker is written. A failover keeps a commit only when a stored recovery point covers it.

| Option | Round trips for a transaction | Risk |
|---|---|---|
| **A. Wait for the point** to pass the record that completes the commit | One, and a pass | None new: the cut is unchanged |
| B. Wait for the decision to cross, and let a failover write the missing markers | Two: the records must cross before the decision | A mistake commits something |

B was built only far enough to time it (d22b2db). It holds no markers and completes nothing, so its figures are the least that it could cost.

`bench/zero-loss commits`: 2 x 3 brokers on 32 cores, 60 ms apart, 48 partitions, a whole transaction of four records, in ms. Ranges are over two or three runs.

| | 16 producers, p50 | p99 | One producer, p50 | p99 |
|---|---|---|---|---|
| Asynchronous topic, beside each | 35-46 | 77-95 | 31-52 | 55-95 |
| B (d22b2db) | 175-181 | 214-224 | 162-163 | 189-208 |
| A, a commit starts a pass (87d629b) | 129-136 | 169-186 | 124-139 | **305-605** |
| A, regular passes only, followers woken (a7510a9) | 180-181 | 203-205 | 175-180 | 202-205 |
| **A, both** (db630d8) | 131-143 | 170-193 | 112-119 | 145-149 |

A wins, and is the simpler. In the first ten seconds after the brokers' start, its p99 was 270 to 301 ms.

## The tail that was Kafka's

A lone producer's commits took 660 ms. The first guess was a lost wake-up in the sender of receipts. Timestamps showed the writer instead: 515 ms
between the answer and the completing record. Kafka appends that record outside its request threads, and wakes the log's followers only after the next request.
Stock clients hide it, since their next transaction is that request. A held producer sends none, so Twinlog now wakes them.

## What a pass at each commit costs

Every record of the transaction log starts a pass, at most every 5 ms, and each stores a piece in the standby's metadata log. That holds for all of the link's transactions.
The whole benchmark took 1,016 to 1,039 CPU seconds with it and 936 to 1,000 without, for a quarter more zero-loss commits. Storing only passes that keep a commit would save most pieces,
but the writer knows only an upper bound of its commit's offset, and would sometimes wait for the next regular pass.

## The other answers

- **A repeated commit** waits too. A new coordinator cannot know what it wrote, so there it waits on any link with zero loss.
- **Version 1's start** waits for the transaction log to be replicated. The producer keeps its epoch, so a new writer that never heard of the transaction would take its commit for a repeat.
- **`InitProducerId` is not held.** It names no topic, so every transactional application would depend on the standby. The first held commit covers it.
- **An offset commit** waits for *stored* safe offsets. Those that brokers have only heard do not survive a restart.
  A drill found two faults here. Held commits queued unread, and an abandoned connection's were stored after newer ones; they now overlap.
  And a group went back five offsets after the standby restarted during a promotion. By the code, settling waited for a shadow's new leader only up to the point, and not up to
  what was receipted. It now waits for both; that schedule has not been staged again.
