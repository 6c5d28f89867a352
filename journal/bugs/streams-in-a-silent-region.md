# Streams is slow to leave a silent region, or shuts down, with the manual's settings

IDs: cli3-4, 0.5.0 K118
State: open; not seen at a lossless failover [with today's settings](../clients-on-stock-kafka.md)
Found by: a model testing clients and connectors

## How it showed

With the three Java settings for a silent region, Streams 4.4.0 made its first result 75 to 91 s after a failover, in ten of ten applications. Four of 23 shut down with `MissingSourceTopicException`.
Streams 3.9.1 often had no result after 190 s; that was not traced.

## Cause

By their logs both are in the client; one control on stock Kafka showed neither. The assignor calls `describeTopics`, and the admin client sleeps on its silent socket until the call's deadline of 60 s, whatever its request timeout.
And the 2 s trigger can empty the main consumer's metadata while it assigns.

## Fix

None in a broker, which is not asked. With `admin.default.api.timeout.ms=5000` six applications took 19 to 37 s, and the manual now says so. A long trigger for the main consumer alone killed none of four, but nor did the four controls die.

## Test

None of its own: the shutdown is a race, and each run takes three minutes. `cases/flips/silent_region.py` shows the wait on silent sockets for producers.
