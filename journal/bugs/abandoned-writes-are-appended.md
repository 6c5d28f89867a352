# A held write was appended after its client had hung up

State: fixed for the settings that the manual advises. Without idempotence there are still copies, though fewer than on stock Kafka
Found by: a model checking what the code assumes of clients

## How it showed

Eight librdkafka producers without idempotence had the manual's `socket.timeout.ms=5000`. They sent 20 MB over a line of 1 MB/s. After 75 s the log had 11,624 copies of 2,000 records, and a quarter were acknowledged.

## Cause

A write was held for up to two thirds of the timeout in its request, which is 30 s. Its client gave up after 5 s, and sent it again on a new connection. Kafka does not read a connection while it has a request, so the hang-up went unseen.
The abandoned write was appended, and so were those behind it in the socket.

## Fix

| Option | Verdict |
|---|---|
| Ask the kernel for the socket's state | The hang-up comes after the client's other requests, which do not fit the socket. Not built |
| Provoke a reset with urgent data | A second such byte can land in a live client's stream. Not built |
| Drop every write that has been held for 2 s | It uses up the retries of clients that have few. Not built |
| **Read on, and keep those requests from Kafka** (`ReadAhead`) | Chosen. Kafka's own selector then sees the end, also under TLS |

It is done only for a write that wants an answer and has no producer ID. An idempotent one does no harm, and a client with `acks=0` may close its socket at once.

That was not enough. The oldest held write is admitted first, and it is the next to be abandoned. So a broker now learns from a hang-up how long that client waits (`ImpatientClients`).
For a minute it appends none of that client's writes whose answer would come too late. If the client is still there a second after the expected time, the write goes on.

| One run each, of 2,000 records | Acknowledged | Copies in the log |
|---|---|---|
| 0.5.1 | A quarter in 75 s | 11,624 |
| Dropping abandoned writes | 948 in 75 s | 7,389 |
| **And learning the client's patience** | All in 33 s | 2,693 |
| With idempotence, and neither needed | All in 24 s | 2,000 |

The manual now advises idempotence together with that timeout.

## Against stock Kafka

`by-hand/timeouts_on_a_full_line.py` sends the same burst to stock Kafka, whose one follower fetches at 1 MB/s and must be in sync. One run each, on a busy machine:

| Of 2,000 records | Stock Kafka | Twinlog |
|---|---|---|
| The manual's settings, with idempotence | All acknowledged in 22 s; 2,000 copies | All in 24 s; 2,000 copies |
| The same timeouts without it | 423 in 75 s; 15,531 copies of 1,845 | All in 30 s; 2,587 copies |

So the advice leaves no duplicate. The finder's script still has the earlier advice, and asks for none without idempotence, which no broker can give.

## Left

A write that is already in the log when its client gives up is stored twice, as on stock Kafka. The broker does not know a client's own timeout before its first hang-up. So a full line and a timeout of 5 s still need idempotence.

A hang-up stays unseen behind more than 8 MiB, or 4,000 small requests, or once all connections together have read ahead a sixteenth of the heap.

A write with `acks=0` is dropped too, if it was sent behind a held one that wanted an answer.

## Test

`logs/held_for_the_standby.py` and `PushbackTest`.
