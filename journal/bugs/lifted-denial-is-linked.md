# Linking a topic ends the lifted denial that protected it

IDs: op-3
State: fixed
Found by: a model testing the operator's tools

## How it showed

A wildcard denial was deleted on the other cluster, and so stayed for this one's unlinked topics. One of those was then linked, and the user could read it on both.

## Cause

A lifted denial applies to no linked name, whenever that was linked.

## Fix

Keeping it for such names would close them on one cluster only. So `link create` and `link alter` refuse, on either cluster, and name the denial (`LiftedDenials`).

## Test

`cases/permissions/lifted_denial_is_linked.py`. `ReachTest` checks on random histories that the refusal names exactly what a change would open.

## Cost

No broker knows all groups, so a lifted denial of groups refuses any new pattern that may match them, even a narrower one.
