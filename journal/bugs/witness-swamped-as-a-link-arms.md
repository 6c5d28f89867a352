# A witness of one core is swamped as a link of 2 x 48 arms

State: fixed on one machine; not run again at 2 x 48
Found by: a model running [a drill on 2 x 48](../full-size-0.6.md)

On ad4cfd36 the witness had no idle time for 85 s from the link's arming, nearly all in its `server-dispatch` threads. Its host took 17%, and the tunnel about 28%. Before and after, it was half idle.
The driver's calls to it timed out, so the link stayed in `RETURNING` for those 85 s, and was not protected. `check` said READY, with its warning of a degraded link.

## Cause

A broker hung up on a call that timed out, after 5 s at most. A witness that needs longer for everybody's handshakes then finishes none in time, and each broker begins another. `CallWindow` already kept that to one at a time, which was not enough.

## Fix

The call still fails at its limit, but its exchange goes on for up to 30 s (`WitnessClient`). A late handshake then leaves a connection for the next call.

96 clients asked a new witness twice a second, with mutual TLS. It had a quarter of one busy core, and no optimizing compiler. One run each:

| Calls answered in each 5 s | |
|---|---|
| Before | 0 to 8%, through all 70 s |
| After | 0 to 3% for 25 s, then 51%, and all from then on |

That this was the cause at 2 x 48 is inferred.

## Test

`WitnessClientTest#aConnectionOutlivesItsLateRequest`.

## Cost

A dead connection is closed after 30 s instead of 3 to 5.
