# Two witnesses under one name give two writers behind a cut line

IDs: K29
State: open
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

In the simulation: the line is cut, the standby's address for the witness leads to a second one, and a failover is ordered. The first witness goes on
granting to the old writer.

## Cause

The standby hears exactly what it would if the writer had died and the witness had restarted. The writer hears exactly what it would if the standby
had died.

## Fix

None keeps the other promises. Either the witness stops granting when the standby is silent, and then losing the standby alone stops writes. Or a
failover needs the operator's word whenever the writer has not reached this boot of the witness, and then a witness cannot be replaced after the
writer's death, nor an automatic failover survive its restart. While the line is up, `check` fails with `two-witnesses` and a failover is refused.

## Test

`LastResortTest.aSecondWitnessBehindACutLineStillGivesTwoWriters` shows it, and fails once it is mended.
