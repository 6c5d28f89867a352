# A switchover reported success after it had been taken back

IDs: flips-6
State: fixed
Found by: a model testing flips and the one writer

## How it showed

The new writer's controller paused in the promotion until the old writer wrote again. The command then exited 0 and named its own cluster as the
writer.

## Cause

The promotion opens without asking anyone, and the report was built from that state, a few milliseconds before it was deposed.

## Fix

The command succeeds only once its driver holds a lease of the new generation, after which no timeout takes the link back. It then judges the link as
it is.

## Test

`cases/flips/switchover_timeouts.py` exits 0 for a switchover that was taken back on 0.3.0. A first form froze the standby before its promotion, and
passed there too. The simulation has `SUCCESS_ONLY_IF_WRITING`.

## Cost

A command whose cluster has opened but reaches neither grantor now fails, and says so.
