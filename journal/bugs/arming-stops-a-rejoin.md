# The arming cost a rejoin 5 s, and was reported as a fault

State: fixed
Found by: a model timing a rejoin

## How it showed

In a rejoin with open transactions, about a quarter of the partitions were aligned 5 s after the first. Brokers logged "its suffix cannot be quarantined (broker N is not at version N of link main)", 415 times in the rejoins of one sandbox.
By reading, `check` meanwhile failed with `mirror-stopped`.

## Cause

A log that ends in a transaction needs every coordinator's note. The call for those named the version of the link with which the alignment had begun, and the new writer's arming raises that within the first second.
Every failure of a save counts as a fault, since a full disk looks no different, and a fault is tried again after 5 s.

## Fix

The call names the link's present version, if the generation is the same, and is repeated for 3 s. That also covers a coordinator that is still loading.

## Test

No test forces the moment. `system-tests/by-hand/time_of_a_rejoin.py` can show it in its time. With the fix the last partition came 1.7 and 2.7 s after the first on a quieter machine, and about 5 s on an overloaded one, whose logs were not kept; see [the entry](../time-of-a-rejoin.md).
