# An agent on stock Kafka

## The problem

Offsets are kept only if the standby appends batches as a follower does. Kafka offers that to no client and no plug-in:
a produce request assigns new offsets and drops transaction markers. MirrorMaker 2 shows the cost of going through
clients. In the trials before this project its offsets matched for 12 of 960 records of a transactional topic, and
lagging groups re-read 30 to 60% of their lag.

## Options

| Option | Why not, or why |
|---|---|
| A broker of our own | No payments network would trust it. Not built. |
| A fork | It must be rebuilt for each Kafka release, and cannot be added to a cluster that exists. Not built. |
| A proxy | It cannot choose offsets either, and adds a hop. Not built. |
| An agent | A trial on 4.4.0 mirrored 400,000 records byte for byte with eight hooks and two private members. Chosen. |

## What the choice costs, and what pays for it

An agent depends on internals that Kafka may change in any release, and the JVM hides both kinds of mismatch. It
swallows an exception from a class transformer and loads the class unchanged, so a broker could run with no fence. And it
links a method at its first call, which for much of this code is in a failover.

So the agent checks at start that each hook matches exactly one method, and that every Kafka class, method and field
that its own bytecode names exists (`Linkage`). It halts the process if weaving fails. The check took 0.8 s when first
measured. Run against 4.3.2 it named 15 mismatches in the skeleton alone, nearly all classes that had moved.

Advice is described from class files by name. Loading an advice class inside a transformer loads the Kafka types in its
signature, among them the class being transformed, and the broker dies of a duplicate definition.

## Calls

Twinlog's nodes need requests of their own. A port of our own would need its own TLS, authentication and firewall rules.
A new API key is rejected while the header is parsed. An unknown tagged field on `DescribeCluster` passes through both
brokers' and controllers' listeners, so calls ride there. A node without the agent answers without the tag, which gives
the message "runs without the Twinlog agent" for free. Kafka serves one request of a connection at a time, so each call
in flight borrows a connection. A warm call took about 5 ms from a cold JVM on loopback.

One wrong guess: positions were first a Java record over a map, with a packed form for the wire. The mapper wrote it
and could not read it back. The first round trip found that, and a property test now holds it.
