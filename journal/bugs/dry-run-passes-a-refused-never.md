# A dry run passed a `never` that the writer then refused

IDs: runbook-4
State: fixed
Found by: a model testing the operator's commands

## How it showed

A file made one link asynchronous, and gave a paused one `degrade-after: never`. The dry run of `link apply` passed. The real run changed the first link, and was refused at the second.

## Cause

Only the writer knew that it refuses `never` on a link that is paused, disarmed or without its standby, and it was asked only to make the change.

## Fix

`link alter` and `link apply` check the same rule first (`SetFailoverPolicy#checkWillHold`). A standby that answers but does not catch up within 45 s still fails only the real run, since no check can foresee that.

## Test

`cases/links/never_means_never.py`, for a standby that is down.

## Cost

One more call, only when `never` is set on a degraded link.
