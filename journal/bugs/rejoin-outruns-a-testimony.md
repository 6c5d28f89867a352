# A rejoin ends before a late broker has saved its tail

State: fixed
Found by: `replay/start_during_the_rejoin.py`, in a whole run of the suite

## Cause

A broker that started after the step `retire_transactions` testified only on its own turn, once a second, and only while the rejoin lasted. The rejoin had waited for
that broker's partition, and ended 0.6 s after its start. Its acks=1 tail never reached the quarantine. `lost` rightly said that it was incomplete.

## Fix

A broker testifies before it answers the step `partitions`. With the turn slowed to once in 20 s, the case failed in the same way without that, and passed with it.

## What is left

A rejoin does not wait for a broker that leads nothing. If such a one starts in its last second, `lost` names it as down.
