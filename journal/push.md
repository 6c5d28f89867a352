# Pushing records to followers

## The problem

Kafka's two local replications are [the largest part of a write](protected-at-full-load.md#a-write-by-stage) above the round trip: 103 ms of the typical write on 2 x 12, and 26 of 41 ms on one machine.
A spike that pushed over a socket of its own took a write from 101 / 144 ms to 72 / 91 on one machine. On separate machines it showed no gain, and once nearly stopped all writes, since its leader blocked on a slow follower.

[The design](../docs/contributing/push.md) keeps to the fetcher's own connection. It is off on both sides.

## Questions for separate machines

One machine has two followers for each leader, no line between them, and no host that takes a broker's time. 2 x 12 is the smallest size that has shown those. On the same machines:

1. What does stock Kafka take?
2. Do the defaults stay protected and keep every promise, through a stuttering broker of the standby, two switchovers, a failover and a rejoin? Is only the stuttering broker gone round?
3. In turn with the defaults, what does pushing gain on the standby, and on both sides? What does its window add, and what does it cost in CPU?
