# A failover's dry run disagreed with the failover

IDs: op2-6
State: fixed
Found by: a model testing the operator's tools

## How it showed

Half a minute after the writer died, the dry run said that 32 s of writes could be lost, and the failover reported 3.8 s. And it showed a cut for a partition below its `min.insync.replicas`, which the failover left closed.

## Cause

Its window ended at the present, and not with the last lease. It did not know that a cut must pass the high watermark, which stands still below that setting.

## Fix

The window ends with the last lease if both grantors have said when that was, as in `status`. A partition below the minimum is `pending` if it has a transaction to abort, or keeps records above its high watermark.

## Test

`ScenarioTest.aDryRunsLossEndsWithTheLastLease`, and a step of `LinkDriverIT.aSwitchoverWaitsOutTheLeaseOfABrokerThatCannotConfirm`.

## Cost

None.
