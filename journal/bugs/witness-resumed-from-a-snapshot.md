# A witness that is resumed from a snapshot forgets its seals

State: fixed, unless only callers that have restarted reach it
IDs: 0.5.0 K49
Found by: a model reading the project's records

## How it showed

In the simulation: after a failover the witness went back to an earlier memory, kept its boot, and granted leases to the old writer.

## Fix

The witness numbers its answers, and each broker and driver shows the last that it had. A witness that is shown a number which it has yet to give forgets the link, as at a restart.

Its age would not do, since a resumed clock may jump ahead, and catches up by itself. Nor would watching its wall clock, which is allowed to jump.

An old writer that has restarted, or had no answer since the snapshot, has nothing to show. If the new writer does not reach the witness either, nobody who is present knows of the seal.

## Test

`PinnedWitnessTest`, which fails without it. It was not staged on a real machine.

`AlikeHistoriesTest` has the old writer that has restarted, as an expected failure. Both are shown only in the simulation, since no sandbox can put a process back to an old memory.
