# Faults that the log simulation found for the refused 0.4.0

IDs: K1, K21
State: fixed
Found by: a model testing logs in the log simulation and the drill

## How it showed

K1: one replica of a compacted partition had a value that five others lacked. K21: a transaction whose records were all deleted stayed open on some replicas for good.
[The simulation's page](../log-simulation.md#what-it-found) lists the others.

## Cause

For K1, [recovery forgets an abort](../a-forgotten-abort.md) whose records are compacted away. That this is what the drill met is inferred, since its files were not kept.
For K21, a leader that began after the records does not know the transaction, and writes no abort.

## Fix

Carried over with the faster simulation and its switchovers, but without its idempotent producer. A cleaning's reach takes in the markers that it relies on, and a replica forgets
an open transaction whose records are gone. So are the smaller fixes, except for an empty copy that hides other records, which [the rule for heads](missing-head.md) copies again.

## Test

`LostAbortTest` for K1, a scene of the simulation for K21, and `UndoneCommitsTest` for a log that ends in a gap. The seeds that showed the smaller fixes belong to another mix of steps.
With this mix the first 1,900 seeds pass without the fixes for a half-copied leader and for a tail behind the log start. The others were not taken out again.

Carrying over the half-copied leader caused a fault: after the writer's unclean election such a copy stayed closed although it was level (seed 345). It is now copied again.

## Cost

Each cleaning reads the headers from its end to the markers of the transactions that are open there.
