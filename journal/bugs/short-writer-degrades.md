# A writer that comes back short degrades its link, so the failover that mends it is not lossless

State: fixed
Found by: a model's [independent check](../independent-check-0.5.md) of 4a8440a9

## How it showed

A synchronous link in `zero-loss`, 2 x 3 brokers under a random load, on a machine with a load of about 55. The writer's region lost power and was started again.
While it started it stored `DEGRADED`, because "__transaction_state-0 waited too long for the standby". It then showed `writer-short`, and stayed degraded.
`failover --depose-live-writer`, which `check` advises, was refused without `--accept-loss`. Seen once, in the only such run. With one broker a side the same failover was lossless.

A plain crash of the region in the same run degraded the link in the same way, for 7 s.

## Cause

A starting broker applies metadata in which its last run still leads, for as long as that run's session lasts. Its transaction coordinator loads a decided commit, and waits for
the decision's receipt before it sends the markers. That wait was timed, although the listeners were shut. The first guess, that a log in doubt was timed, was wrong: the doubt begins only with this run's election.

## Fix

A log is not timed while its broker starts, as it was not while it is in doubt. The time for its first receipt, 10 s, now begins when it opens. Before, a long doubt used up a new leader's 3 s.

## Test

`cases/logs/restart_stays_synchronous.py`, and `LatenessTest`.

## Cost

If the standby dies while the writer's region is down, writes wait 10 s after the start instead of 3 s.
