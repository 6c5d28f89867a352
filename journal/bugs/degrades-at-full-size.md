# At full size a synchronous link is degraded after each switchover, and at times with no fault

State: open
Found by: a model running [a drill on separate machines](../synchronous-on-separate-machines.md)

## How it showed

On 2 x 48 busy brokers, five of five switchovers left the link without its protection for 13 to over 40 s. A failover in such a time needs `--accept-loss`.

## Cause

Not traced. One late partition of 12,000 degrades the link.

## Fix

None yet. A longer `--degrade-after` should help, at the price of longer stalls, but was not tried.

## Test

None. It did not show on 2 x 3 brokers, and one machine cannot run this size.
