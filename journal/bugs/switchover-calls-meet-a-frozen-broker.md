# A frozen broker of the standby cost a switchover 2 s for each call that met it

State: fixed
Found by: a model tracing a failure of `UnattendedTest`, for which the simulated network had been eased

## How it showed

In the simulation, a switchover beside a frozen broker that leads nothing had not opened after 6 s.

## Cause

Traced on 69206bbf. The call that matches topics met the frozen broker, and was never repeated. So the final point had to be sent a second time, met the same broker, and was repeated only after 2 s.
The earlier guess, that both sends of one final point had met it, was wrong.

## Fix

`Handover` sends either call again after each second without an answer, four times at most. The simulated network is as it was.

## Test

That story, and `UnattendedTest.theFinalPointIsSentUntilALiveBrokerHasIt`. Both fail without the fix. Neither ran on processes.

## Cost

A catch-up that takes over a second gets its final point up to five times, and not twice. The standby does that work once. A match of topics that takes over a second is done again.
