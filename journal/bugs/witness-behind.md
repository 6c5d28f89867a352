# A witness that fell behind stayed busy with handshakes

IDs: none; from the changelog of the refused 0.4.0
State: fixed
Found by: a model testing the refused 0.4.0 at 2 x 48 brokers

## How it showed

A witness on one slow core took 139 new TLS connections a second for over three minutes, and answered nobody.

## Cause

Each renewal opened a connection while earlier ones were pending, and gave up before its handshake was served.

## Fix

While nothing is answered, a broker has one request under way and gives it 5 s. The fix and its test are carried over, and were not run at that size.

## Test

`WitnessServerTest`.

## Cost

A witness that was silently cut off is noticed up to 2 s later when it returns.
