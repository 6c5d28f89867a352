# Descriptions and lists showed what a lossless failover took back

IDs: suspects-12, 0.5.0 K8
State: fixed
Found by: a model staging suspects from the code

## How it showed

Behind a cut line, DescribeProducers showed a sequence that the new writer lacked, and a share group was described whose first member had no answer. By reading, a list on a link of some groups passed after 1 s.

## Cause

Nothing required an API to have a gate.

## Fix

Producers, share groups and their offsets, log directories and reassignments now have gates. A list waits for every link that this cluster writes. `GatesTest` fails for an API with neither a gate nor a reason.

**Cost:** while a writer can neither reach its standby nor degrade, lists of groups and transactions fail, also for unlinked names.

## Test

`GatesTest`, and `cases/clients/descriptions_wait.py`. That was seen to fail for the producers and for the share group, each without its fix. Its check of the list was never run without the fix. Log directories, reassignments and share offsets have no staged test.
