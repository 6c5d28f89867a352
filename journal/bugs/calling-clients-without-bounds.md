# Any client could make a broker keep memory and send calls for the calling of clients

State: fixed before any release
Found by: a model that had not written it, by reading

## Cause and fix

All of this comes before Kafka's authorization, though after a login.

| What a client could do | Fix |
|---|---|
| Pad a first greeting to the largest request, and leave. The broker kept it for 8 s, and for 160 s during a flip, to close its socket later | No greeting over 1 KB is kept, and 20,000 at most. A client whose ID is that long is not called |
| Name a transactional ID of 32 KB on each of 100,000 connections, which were kept for 11 minutes | Only its hash is kept |
| Announce a close in each request. Each became a call across the line, and a search of all of a keeper's clients | A broker gathers them for 100 ms after the first, 1,000 at most. The keeper searches once a call |

A close is now also sent to a standby whose last answer is over 2 s old, since it is said only once.

## Test

`CalledClientsIT#aBrokerKeepsNoPaddedGreeting` and `ClosesTest`. The hash and the close to a slow standby have none.
