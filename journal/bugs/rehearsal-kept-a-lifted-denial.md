# A rehearsal enforced a denial that the link had lifted

IDs: 0.5.0 platform-9
State: fixed
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

The user read on the standby and after a failover, but not on the clone.

## Cause

The clone got the ACLs as Kafka lists them, without the notes that narrow them.

## Fix

It gets each as it applies to the link's names: no lifted denial, and a placeholder for a grant that has ended.

## Test

`cases/platform/rehearsal_has_a_failovers_access.py`.

## Cost

Unlinked names on a clone are judged like linked ones.
