# A write that the network held through a failover was stored, and also reported lost

IDs: K18
State: fixed
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

Staged with single requests: a batch that the old writer had acknowledged was stored from a connection that predated the failover.

## Cause

`EarlyWrites` dated a write by its arrival, so it knew only those that had waited in the broker.

## Fix

It also dates the connection, by its greeting. After a failover a plain write on an older one is not stored, and the broker hangs up. A client that still wants it sends it again.

## Test

`cases/producers/stale_requests.py`.

## Cost

One more connection for a producer that had dialled the standby before the failover opened.
