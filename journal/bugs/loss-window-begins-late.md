# A failover's loss window began after a write that it lost

IDs: none
State: fixed
Found by: a model testing on an overloaded machine, through `LossIT`

## How it showed

Once, `loss_window` began 121 ms after a lost write had been acknowledged. `loss_ms` and `--max-loss` go by the same moment.

## Cause

Read, and not staged. The driver tells each broker, itself too, how long ago all was kept. The broker counted that from the call's arrival, so the moment came out later by the call's delay. Of all such moments it kept the latest.

## Fix

The broker counts from its last report that the driver had received, which is before the driver spoke.

## Test

`LossIT`. Without the fix it fails only if such a call is slow just before the failover; the sandbox cannot delay calls within a cluster.

## Cost

If the standby's driver changes after the writer has died, the loss may be stated up to a second higher.
