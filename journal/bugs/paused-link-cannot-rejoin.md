# After a paused link's failover, `rejoin` and `link resume` each said to run the other first

State: fixed
Found by: a model trying release 0.3.1 on real processes

## Cause

Only the writer decides a pause. A standby passed the command on, but a deposed writer refused it.

## Fix

A deposed writer passes `link pause` and `link resume` on too.

## Test

`LastResortTest.anOldWriterCanResumeAPausedLinkAndThenRejoin`, which fails without the fix.
