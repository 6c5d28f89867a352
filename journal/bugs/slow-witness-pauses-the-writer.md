# A slow witness paused a writer whose standby was well

State: fixed
Found by: a model testing automatic failover, as a lead

## How it showed

In the simulation, with `--lease 2s` and a witness that answered after 1.9 to 2.9 s, the writer's brokers lost their leases.

## Cause

A broker left the standby out after any grant of the witness, also one that had run out on its way.

## Fix

Only a grant that took under a quarter of the lease spares the standby (`LeaseKeeper`).

## Test

`UnattendedTest.aSlowWitnessStopsNoWriterThatHasItsStandby` fails without it, at four of its five delays.

## Cost

Beside such a witness, the standby's controller is read for each renewal, as it is without a witness.
