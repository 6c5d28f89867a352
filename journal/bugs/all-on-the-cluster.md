# One cluster's administrator got the other's password

IDs: field-4, 0.5.0 K162
State: partly fixed
Found by: a model testing permissions and following listeners

## How it showed

Each cluster had its own `admin` with `All` on the cluster. After `link create`, the writer's password logged in on the standby.

## Cause

Only `ClusterAction` by name kept a principal from crossing.

## Fix

`All` counts too. Since an application with `All` then has no user on the standby, the writer lists its user and grants without keys, and `check` blocks on `access-stays` while the standby lacks one.

## Test

`cases/permissions/what_does_not_cross.py`, which fails on 0.3.0.

## Cost

Nothing of such a principal crosses any more, its revocations included. That is open, and `revocation_of_a_mighty_user.py` is its expected failure.
Nothing tells such an application from a cluster's brokers, whom a revocation from afar could stop.
