# Reading a connection while its answers wait (partly not in the product)

The network code is in the product. The holding of single answers, and most figures, are of the shelved 0.4.0 (be8603d1).

**Problem.** Kafka mutes a connection from a request until its answer is sent. A zero-loss answer waits a round trip, so a default producer's five requests
would wait one after another. A model with stand-in brokers gave one producer 365 ms and 241 records a second that way, and 76 ms at 1,000 with overlap.

## Options

| Option | Verdict |
|---|---|
| Tell users to set `batch.size` and `linger.ms` | The model gave 102 ms, but it is no default. Not built |
| Send Kafka a "no answer" for the held request, and the real answer later | Not built. Kafka finishes the request's metrics twice, and takes the real answer's end for that of the next request |
| Order the finished bytes, in `Processor.sendResponse` | Not built. The lease would be checked before the wait, so an answer could leave long after the lease had ended. The answers' classes also differ between Kafka 4.3 and 4.4 |
| **Order answers before their last checks, and count the mute events ourselves** | Chosen |

Kafka still works on one request of a connection at a time. The next is read only once the last one's records are in the log, so the order of appends is Kafka's.
From the first held write until the connection is idle, `InFlightRequests` decides whether it is read. Every other connection costs one look-up in a map.

## What had to go in order too

| | Why | With that rule taken out |
|---|---|---|
| A write with `acks=0` | Kafka reports its end as it does a sent answer | `PipeliningIT` gets answer 2 before answer 1 |
| A quota's throttle | Kafka's mute state holds one throttle and one answer, and throws otherwise | 194 records were retried, where none may be |
| A new SASL login | The authenticator writes to the socket by itself, and could cut into an answer | **No test fails.** The Java client takes answers in any order around a login, and no answer was half sent. The rule rests on reading Kafka's code |

One fault was missed, and a drill with a frozen broker found it. A connection is now read and written in the same poll, so a failed write can close it
just after a request was read. Kafka then logged an error, "removed from selector". No answer was wrong. Such a request is now dropped, and its test failed before that.

Two more were found by [reading the code](reading-0.4.0.md#faults-mended). Since then, a client other than Java's is read on only once its write is replicated and nothing of it was refused.

A wrong guess: the first test of `acks=0` had one held write before it, and passed without the rule. The two miscounts cancelled. It takes two.

At most 64 answers wait on one connection. That bounds what a producer without idempotence appends while the standby is gone. A waiting request gives its buffer back.

## What it cannot do

Kafka's protocol answers in order. So an asynchronous topic's write that follows a held one **on the same connection** is appended at once, and readers see it at once,
but its answer waits for the held one. The Java producer also puts both topics into one request. Only a producer of its own avoids that.

## A stall at a new login

`PipeliningIT` once had two records retried after 30 s, at a login that came with the last writes. The first login of that run had stalled too, for 1.3 s, until a batch was full (147 records).
A full batch wakes the client's sender and tells the broker nothing, so the stall is inferred to be [the one in Kafka's `Selector`](connections.md): a login's answer lies in the TLS buffer behind another answer.
It was not shown on stock Kafka. Held answers make it likelier, since one is nearly always under way at a login. The test now wakes the producer after its last write, and still allows no retry.
Not tried: answering the handshake a few milliseconds after the last held answer.

## In 0.5.0

The rest of this page is of the shelved 0.4.0, whose network code was ported unchanged. With a [bounded watermark](bounded-watermark.md), Kafka answers only after the receipt, so the moment to read on is new.

- A write of any client, a transaction's too, is read past as soon as all of its partitions are appended. One with any refusal is not, which keeps the first rule of `SequenceGaps`
  without making other clients than Java's wait for replication. A held offset commit is read past too.
- The 17 classes that go by a connection were looked at where they use it. Only `SequenceGaps` keeps a note from a write's append to its answer. Its two notes now name the request;
  `PipeliningIT#aStoredWriteIsNotToldThatALaterOneWasOutOfOrder` failed without that.
- The gain in throughput was not measured again.
