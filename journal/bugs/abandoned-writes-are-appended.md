# A held write was appended after its client had hung up

State: fixed in part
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

The manual now advises idempotence together with that timeout.

## Left

A write that is already in the log when its client gives up is stored twice, as on stock Kafka. The broker cannot know a client's own timeout. So a full line and a timeout of 5 s still need idempotence.

A hang-up stays unseen behind more than 8 MiB, or 4,000 small requests, or once all connections together have read ahead a sixteenth of the heap.

## Test

`logs/held_for_the_standby.py`.
