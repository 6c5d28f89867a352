# A replay could ask for more than the writer allows

IDs: none
State: fixed
Found by: a model testing 0.3.1

## How it showed

Found by reading. Its transaction timeout could exceed `transaction.max.timeout.ms`, and its two headers could take a compressed record over `max.decompressed.message.bytes`.

## Cause

It knew neither limit.

## Fix

It asks the writer for shorter timeouts until one is taken, since its login may not be allowed to read the setting, and Kafka's producer gives that refusal no type of its own. It leaves out a header for which the topic has no room.

## Test

`cases/replay/alias_follows_the_writer.py` has the timeout, and `RangeReplayTest` the headers.

## Cost

One more request for each replay.
