# One answer without its body ends a broker's calls to the witness

IDs: N11
State: fixed
Found by: a model reviewing release 0.3.1

## How it showed

A mock witness sent the head of one answer and never its body. In the 40 s after it had recovered, 0 of the client's 80 calls reached it. A broker in that
state rests on the standby's lease alone, and cannot seal at a failover.

## Cause

On Java 17 `HttpRequest.timeout` ends when the head arrives. The exchange never completed, so `CallWindow`, which is one call wide while nothing is
answered, stayed full.

## Fix

`WitnessClient` bounds the whole exchange by the same limit, and cancels it, which closes the connection.

## Test

`WitnessClientTest`. Without the fix no second connection comes.
