# Why transactional producers are the last to cross

## The problem

On `reference`, plain writes were back 190 ms after a switchover's open, and the last transactional producer after 750. So they are the flip time.

## The trace

A drill of six synchronous switchovers at 60 ms ran with the debug log of Java's `NetworkClient`, through `TWINLOG_OPTS`. I read each request of its six transactional producers in the last two flips.
The machine was overloaded, so the order of the requests counts, and not their times.

A producer has one coordinator's request in flight, and sends no records meanwhile. It learns that each of its three addresses has moved only when it next uses that one. After a look-up it sleeps `retry.backoff.ms`, which is 100 ms.
The chain with the most steps was that of a version 1 pipeline whose transaction began in the pause:

| Step | Cost |
|---|---|
| `AddPartitionsToTxn` is refused; the look-up; the sleep | Hidden behind the promotion |
| The same at the new coordinator | Until its shadow is renewed, about as long as a plain write |
| `AddOffsetsToTxn`, which the old coordinator had refused too | A sleep and a round trip |
| `TxnOffsetCommit` goes to the old group coordinator; the look-up | A sleep and a round trip |
| `Produce` goes to the old leaders; metadata | A round trip |
| `EndTxn` | A round trip |

That is 190 + 2 x 100 + 4 x 64 = 646 ms, of the 750. A version 2 producer without offsets needs one sleep and one round trip after its first write. Five of the six flips ended with a version 1 producer.

## Wrong guesses

| Guess | What the trace showed |
|---|---|
| The new coordinators load | None answered `COORDINATOR_LOAD_IN_PROGRESS`. Only the fenced old ones did |
| The recovery point's rounds | A commit's answer does not wait for its markers. They delay only the next transaction |
| Backoff that grows with each refusal | Once in twelve: a write that reached the new leader before its lease was refused for the third time, and slept 355 ms |

## Cures that were not built

None shortens the longest chain, and each changes when a transaction's requests are answered. The gains are reasoned.

| Cure | It might gain | Why not |
|---|---|---|
| End `AddingRetries` at the fence. A leader now repeats an adding for its whole 500 ms, for a commit that will never complete there | Up to 100 ms, for version 2 | Those producers are not the last. The trace had it in all four of the version 2 transactors' flips |
| Answer a look-up at the new writer before its lease, as the old writer does | The sleep would overlap the promotion | It already overlaps the shadow's renewal |
| Hang up on every client at the handover, so that it finds all three addresses at once | Nothing | The sleeps follow the look-ups, which are still made one at a time |
| Answer a version 1 adding before it has crossed | Two round trips | A failover could then commit half a transaction |
