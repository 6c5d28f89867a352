# A flip lifted the denials of an application with `All`

IDs: none
State: fixed
Found by: a model testing permissions, as a lead; staged by the model that fixed it

## How it showed

A principal had `All` on both clusters, and on the writer a denial for a linked topic. The standby lacked it, and `check` named nothing.

## Cause

[Nothing of such a principal crosses](all-on-the-cluster.md), and `access-stays` looked only for its users and grants.

## Fix

It names denials too, unless the link excludes the principal. Since 0.5.1 the writer's denials also cross, so this is for one that the standby has deleted.

## Test

`cases/permissions/what_does_not_cross.py`, which fails without it.
