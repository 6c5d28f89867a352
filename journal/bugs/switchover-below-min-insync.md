# A switchover went to a standby that could take no writes

IDs: op2-3
State: fixed
Found by: a model testing the operator's tools

## How it showed

A quiet topic had fewer replicas in sync on the standby than its `min.insync.replicas`. `check` passed, the switchover succeeded, and no write was acknowledged. With two of three brokers down, only a failover led back.

## Cause

Nothing compared the ISR with that setting. Under traffic the stalled high watermark had hidden this.

## Fix

`check` fails with `too-few-replicas`. A switchover waits up to 10 s for that to end, and is otherwise refused before any write is paused. The rehearsal looks again after the fence.
Only linked topics count, since a switchover is promised to work with a coordinator offline. A failover is not refused.

## Test

`LinkDriverIT.aSwitchoverWaitsOutTheLeaseOfABrokerThatCannotConfirm`. No test reaches the rehearsal's look.

## Cost

One such partition holds up the link's switchover, until its broker is back or the setting is lowered on the writer.
