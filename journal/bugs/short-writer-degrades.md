# A writer that comes back short degrades its link, so the failover that mends it is not lossless

State: open
Found by: a model's [independent check](../independent-check-0.5.md) of 4a8440a9

## How it showed

A synchronous link in `zero-loss`, 2 x 3 brokers under a random load, on a machine with a load of about 55. The writer's region lost power and was started again.
While it started it stored `DEGRADED`, because "__transaction_state-0 waited too long for the standby". It then showed `writer-short`, and stayed degraded.
`failover --depose-live-writer`, which `check` advises, was refused without `--accept-loss`. Seen once, in the only such run. With one broker a side the same failover was lossless.

A plain crash of the region in the same run degraded the link in the same way, for 7 s.

## Cause

Not traced. A guess: a coordinator's wait for its log's receipt counts as late before the standby has found the new leader. Short logs then keep the link from returning.

## Fix

None yet. The refusal is safe, but a short log is meant to close without degrading the link. A wait on a log in doubt should not count as late.

## Test

None yet.
