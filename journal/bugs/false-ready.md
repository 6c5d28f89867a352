# `check` said READY when it did not know, or the other cluster knew better

IDs: ops-2, ops-3, ops-4
State: fixed
Found by: a model testing the operator's tools

## How it showed

- On the writer, while the standby had no witness or no controller.
- On the writer, with the standby far behind on a congested line.
- On both, while the standby's transaction log had no leader. No transaction could start after the failover.

## Cause

Only the brokers' findings crossed, and not what the protocol saw. A report that took over 3 s counted as an empty one. `leaderless` looked only at linked topics.

## Fix

What a cluster cannot reach crosses with its findings. A missing report is the problem `peer-slow`, which blocks on the writer. On the standby it only warns, as a
silent writer does: that is what a failover is for. `leaderless` covers the internal topics.

## Test

`cases/replay/check_sees_both_sides.py`. `StatusesTest` has the slow report, which on real processes is a race.

## Cost

The writer's `check` can fail for a moment on a congested line.
