# Fixes and promises with no check

IDs: K67
State: open
Found by: a model testing release 0.3.0 by reading its tests

## How it showed

Nothing in the suite guards the stall at a new login, the witness without DNS, two fixes of authorization, or a commit in flight at `link create`. Nothing ran a rolling upgrade, Flink, Connect or the Go clients, or a restored writer under load.

## Cause

Each needs a program or a fault that the sandbox lacks, or was never written.

## Fix

In part. `FranzGoIT` speaks in that library's name, and `FollowingScopeIT` sends every request type. A model testing the core ran two links and losses of power under random load, outside the suite. The rest has no check yet.

## Test

None: this is a list of missing tests, and no wrong result.

## Cost

None.
