# Any witness counted until the first pin

State: fixed
IDs: 0.5.0 K50
Found by: a model reading the project's records

## How it showed

In the simulation: a failover went by a witness that was never pinned, and a first pin counted as settled beside a broker that had not heard of it. With two witnesses, each gives two writers.

## Fix

A first pin settles like any other. A broker must have confirmed within 30 s that there is no pin yet. No seal counts without a settled pin, except beside a release before 0.5.0.

## Cost

A writer that dies before both clusters have met the witness needs `--vouch-peer-dead`. Arming takes one more commit.

## Test

`by-hand/two_witnesses_before_the_pin.py` has it on processes: 0.5.0 gave two writers, and now the failover is refused. One run each.
Two stories of `PinnedWitnessTest` fail without it. The random runs now bring the twin from the start, and alter and delete the link beside it.

The weakened rule `ARMS_AT_ONCE` then broke nothing in 20,000 seeds. Its stand-in dropped the pin, and settling a new one made up for it. It now keeps the pin. My first guess, a fault aimed at that moment, did not help alone, and stays in the runs.
