# Kafka Streams' local stores keep what a failover lost

IDs: connectors-3, connectors-5, connectors-6, apps-2
State: open
Found by: a model testing applications and frameworks

## How it showed

Ledgers with transactional stores, or back on an old disk, counted lost payments. An at-least-once join gave 50 surviving orders no outcome. An application with a global table shut down.

## Cause

A store keeps its changelog's offset without an epoch, and only exactly-once with default stores wipes it at a dismissal. The global thread takes a truncation for fatal.

## Fix

With a gap in the offsets, both ledgers stayed wrong. Also answering "out of range" inside the gap mended the first, but [the gap broke the rejoin](own-positions.md). Hiding the truncation would leave a wrong global table.

A second trial had no gap. After a failover it answered "out of range" to each process's restore consumer, until that had read the changelog from its start. That mended the join and the old disk.
The transactional stores stayed wrong: their checkpoint was not below the changelog's end, so Streams took them for restored, and fetched nothing. An old disk in that state would pass too.
It was not kept. It knows a process only by Streams' default `client.id`, and only in the leader's memory, so each later election would have every store rebuilt.

The failover's runbook says to wipe `state.dir`.

## Test

`cases/groups/streams_state.py`, expected to fail.
