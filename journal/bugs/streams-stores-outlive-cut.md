# Kafka Streams' local stores keep what a failover lost

IDs: connectors-3, connectors-5, connectors-6, apps-2, cli3-3, 0.5.0 K15
State: open after a lossy failover
Found by: a model testing applications and frameworks

## How it showed

Ledgers with transactional stores, or back on an old disk, counted lost payments. An at-least-once join gave 50 surviving orders no outcome. An application with a global table shut down.

Under `exactly_once_v2`, a running instance of Streams 3.9.1 promoted a standby replica that held lost records, and its sums stayed wrong: in 8 of 10 applications in one run with a silent region, and 1 of 6 in another (cli3-3, found by a model testing clients).
It was not seen with a killed region, or in 12 applications on 4.4.0.

## Cause

A store keeps its changelog's offset without an epoch, and only exactly-once with default stores wipes it at a dismissal. A dismissal closes only active tasks dirty, so a standby replica is wiped only if it finds the truncation before it is promoted.
The global thread takes a truncation for fatal.

## Fix

With a gap in the offsets, both ledgers stayed wrong. Also answering "out of range" inside the gap mended the first, but [the gap broke the rejoin](own-positions.md). Hiding the truncation would leave a wrong global table.

A second trial had no gap. After a failover it answered "out of range" to each process's restore consumer, until that had read the changelog from its start. That mended the join and the old disk.
The transactional stores stayed wrong: their checkpoint was not below the changelog's end, so Streams took them for restored, and fetched nothing. An old disk in that state would pass too.
It was not kept. It knows a process only by Streams' default `client.id`, and only in the leader's memory, so each later election would have every store rebuilt.

[Making a consumer check its position again](own-positions.md) does not help: a store seeks without an epoch, and one that counts as restored fetches nothing.

The failover's runbook says to wipe `state.dir`.

## Test

`cases/groups/streams_state.py`, expected to fail.
