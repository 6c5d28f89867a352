# A cluster loses its peer if all of that one's brokers are replaced within 10 s

State: open
Found by: the whole suite, once brokers started faster, in one of two runs of `broker_retired_before_the_rejoin`

## What happens

A cluster lists the other's brokers every 10 s (`PeerBrokers`). The old writer's only broker was retired 5 s after its successor had started, and between two such looks. The new writer then knew no live address.
The standby still reached the writer, so `rejoin` succeeded, but the link stayed degraded. `link alter --peer` is the manual's way to give a new address; it was not tried here.

## The test

It is about `lost`, and relied on brokers that start slowly. It now waits until the other cluster has stored the new address.

## A way to fix it

Let each cluster's news name its brokers' addresses.
