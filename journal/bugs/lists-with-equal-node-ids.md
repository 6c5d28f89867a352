# With equal node IDs, lists of groups were empty after a switchover

IDs: libs-1
State: fixed
Found by: a model testing clients and connectors

## How it showed

A busy Java admin client got 0 of 9 groups as a success, or an error at every call, until the next flip.

## Cause

Java keeps its socket for a node ID that has moved. The standby closed such a socket only if it had been greeted by a serving writer. One that was dialled just after the handover, or while that cluster was still opening, got an empty share for ever.

## Fix

`Listings` also closes a socket that was greeted in either of those times, that has listed here before, whose greeting names this node's real ID, or whose client is never told of the standby.
The first form missed the socket that was greeted during the opening; the finder traced that afterwards.

**Left, by reading:** Java before 4.4 names no node. If it has a `client.id` of its own, and first dials by metadata that is over 5 s stale, it still gets the empty share.

## Test

`cases/clients/lists_with_equal_node_ids.py`, which fails on 0.5.0. It stages only the socket that is dialled after the handover.
