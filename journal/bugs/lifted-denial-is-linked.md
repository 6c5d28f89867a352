# Linking a topic ends the lifted denial that protected it

IDs: op-3
State: open
Found by: a model testing the operator's tools

## How it showed

A wildcard denial was deleted on the other cluster, and so stayed for this one's unlinked topics. One of those was then linked, and the user could read it on both.

## Cause

A lifted denial applies to no linked name, whenever that was linked.

## Fix

None was tried yet. Keeping it for such names would close them on one cluster only, so `link create` and `link alter` should refuse, and name the denial.

## Test

`cases/permissions/lifted_denial_is_linked.py`, expected to fail.

## Cost

None.
