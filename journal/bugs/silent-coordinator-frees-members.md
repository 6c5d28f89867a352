# One unanswered look let a dismissed member read out of order

IDs: suspects-11
State: fixed
Found by: a model staging suspects from the code

## How it showed

After a lossy failover a member sought back while its coordinator was frozen for 2 s. It read new5 before new0.

## Cause

`OldPositions` took a broker's silence for an empty list of dismissed members, and kept that.

## Fix

A silent broker's last answer stands. If it has given none, nobody reads past the cut until it does, or until Kafka fences it.

**Cost:** a broker that dies as a lossy failover opens holds up consumers for its session timeout, 9 s by default.

## Test

`cases/groups/silent_coordinator.py`, which fails on 0.5.0.
