# `check` and a dry run disagreed with the failover itself

IDs: ops-5, ops-6
State: fixed
Found by: a model testing the operator's tools

## How it showed

With the writer dead and both the witness and the standby's driver restarted, `check` said READY and the failover was refused. On an old writer that
was still rejoining after a switchover, `check` said to wait and the dry run advised deleting the link, although the failover worked.

## Cause

The status and the dry run each had a rule of their own.

## Fix

The status asks the command's own rule, and shows `failover-refused`. A dry run passes the same test of the phase as the real thing, except on a
deposed writer, where it says what a failover would keep. `joining` does not block where the writer is silent and a failover would work.

## Test

`LastResortTest`. Both scripts that showed it now pass on real processes.

## Cost

None.
