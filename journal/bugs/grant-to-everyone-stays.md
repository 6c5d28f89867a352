# A grant to everyone did not cross, and `check` passed

IDs: op-5
State: fixed
Found by: a model testing permissions, from leads in the code

## How it showed

The link selected one principal, which read a topic by a grant to `User:*`. The standby refused it, and `check` said READY.

## Cause

`User:*` is matched like any other principal, so a narrow `--principals` leaves it out.

## Fix

`check` blocks on `access-stays` until the standby has the same grant, or the link excludes `User:*` by name. Letting the grant cross was dropped by reasoning: it would open linked topics to the standby's own users.

## Test

`cases/permissions/edges_of_the_link.py`, which fails on 0.3.0.

## Cost

A pair with such a grant fails `check` after the upgrade.
