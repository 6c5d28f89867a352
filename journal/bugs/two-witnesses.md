# Two witnesses under one name give two writers behind a cut line

IDs: K29
State: fixed
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

In the simulation: the line is cut, the standby's address for the witness leads to a second one, and a failover is ordered. The first witness goes on
granting to the old writer.

## Cause

The standby hears exactly what it would if the writer had died and the witness had restarted. The writer hears exactly what it would if the standby
had died.

## Fix

Release 0.3.1 left it open, since any mend has a price. Release 0.5.0 pays it: both clusters [pin one boot](../pinning-the-witness.md), and a witness that restarts after
the writer's death needs the operator's word.

## Test

`PinnedWitnessTest`, and the simulation's runs with a twin. They replace `LastResortTest.aSecondWitnessBehindACutLineStillGivesTwoWriters`, which showed the fault.
