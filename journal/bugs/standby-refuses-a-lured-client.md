# A standby that refuses a login makes the writer's clients fail

State: open
Found by: a model that had not written the calling of clients, by reading. **Not reproduced**

## Cause

Java takes a failed login or TLS handshake at any node as fatal to its metadata, and throws that once. A consumer does so from `poll`. A producer does so when it next waits for metadata, as at a topic that is new to it.
A running client that is not called seldom dials the standby. A called one is led there up to ten times in a row, and with `connections.max.reauth.ms` logs in there again and again.
So a wrong certificate or a broken login service in the standby can reach clients that had started before it.

In one trial the standby restarted with another SASL mechanism. No client had an error in the next 28 s, and its log showed no failed login. Why none was lured was not traced; the silence before it may have broken their pushes.

## Why it is open

Consumers are [no longer called by default](lured-consumer-waits.md). For producers, a keeper could lure one at a time until one arrives. That would only spread the failures out, since nobody can tell whether a client trusts a certificate without trying.

## Test

None.
