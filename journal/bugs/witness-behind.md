# A witness that fell behind stayed busy with handshakes

IDs: bflips-4; the rest is from the changelog of the refused 0.4.0
State: fixed
Found by: a model testing the refused 0.4.0 at 2 x 48 brokers

## How it showed

A witness on one slow core took 139 new TLS connections a second for over three minutes, and answered nobody.

## Cause

Each renewal opened a connection while earlier ones were pending, and gave up before its handshake was served.

## Fix

While nothing is answered, a broker has one request under way and gives it 5 s. The fix and its test are carried over, and were not run at that size.

As it was carried over, three connections that a firewall had forgotten filled the window, and a 2 s lease ran out. The limit now applies only once a lease has passed since the last prompt answer.

## Test

`WitnessServerTest` and `CallWindowTest`.

## Cost

A witness that was silently cut off is noticed up to 2 s later when it returns.
