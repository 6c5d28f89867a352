# On a synchronous link, a failover just after a switchover is not lossless

State: fixed
Found by: a model reading the design of the synchronous mode

## Cause

The new writer holds its answers from its first write, and the old one gives receipts while it still rejoins. But until that has ended its shadows may lack open
transactions, and it has no recovery point. So the verdict is a doubt, and with `--accept-loss` the cut can drop commits that were receipted.

## Fix

A [stale shadow](../stale-shadows.md) gives no receipt, and its coordinator keeps its own state. After `--abort-open-transactions` the new writer's coordinators make the aborts, so those wait for a receipt too.

## Test

`flips/failover_after_a_switchover.py` holds back either coordinator log, both, or the recovery point, and either log after a switchover that aborts. Those two rounds were refused before the fix.
`SynchronousTest` has the verdict, also of an automatic failover.
