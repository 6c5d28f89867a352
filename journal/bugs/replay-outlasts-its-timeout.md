# The replay of a large transaction always times out on a synchronous link

IDs: conn-2
State: fixed
Found by: a model testing clients and connectors

## How it showed

One aborted transaction had 200,000 records of 50 bytes. With the standby 60 ms away, three replays of three were aborted for their timeout. Each blamed other causes, and said to repeat it.

## Cause

The timeout allowed for 2 MB/s of the original records. Each copy gains two headers, here three times its own size, and five small batches a round trip carry about 1 MB/s.

## Fix

The estimate counts the headers, and allows for 200 kB/s, which is a round trip of 400 ms. Only 4 MB are queued at a time, so that no record waits out its delivery timeout. The refusal names the setting.

Larger batches were rejected: that is speed, and a topic may refuse them.

It costs a longer wait for read-committed consumers if such a replay is killed outright: five more seconds for each MB of its largest transaction, up to ten minutes.

## Test

`replay/sinks_that_went_on.py`. Without the fix, 0 of 80,000 payments came back.
