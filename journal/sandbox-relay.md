# The sandbox's network is a relay process

## Problem

Drills need a round trip between the sites, silent cuts, one-way cuts and slow lines, while clients in each region
still reach their own brokers. It has to work for a user without root, and carry hundreds of MB/s.

## Options

| Option | For | Against |
|---|---|---|
| Network namespaces with `tc netem` | Real packets: loss, congestion, connect timeouts | Root and Linux only. Not built |
| A fault switch inside the agent | No extra process | Test code in the product, and it could not fool Kafka's own sockets. Not built |
| A TCP relay that each cluster advertises as its `PEER` listener | Any user, any machine, and the product does not know | Streams, not packets |

The relay was chosen. It is a process of its own, so that it outlives `sandbox up` and a pause of the drill's JVM is
not a fault of the line. A cut holds bytes back instead of dropping them, because TCP never shows a hole in a stream.
That makes it a harsh line: a request from before a cut arrives after the heal. What it cannot show is listed in
`docs/sandbox.md`, and needs separate machines.

## Figures

One run of 3 s each, plain sockets through the relay, on 32 shared cores at a load average near 70:

| Connections | No delay | 30 ms one way |
|---|---|---|
| 1 | 1,049 MB/s | 482 MB/s |
| 4 | 3,327 MB/s | 1,740 MB/s |

With delay, the limit is the window of 16 MiB for each connection.

## Starting cheaply

With the machine oversubscribed, a linked pair of eight nodes took 169 CPU seconds to start, and 91 without the
optimizing compiler (one run each). So sandboxes leave it out by default, and drills, which measure, keep it. Only
controllers are formatted by Kafka's tool, which costs a JVM each; a broker needs just its `meta.properties`.
