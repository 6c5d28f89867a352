# A writer that a hold had deposed could be vouched back, which gave two writers

State: fixed
Found by: the protocol's simulation, in 3 of 30,000 seeds

## How it showed

A standby's hold had sealed the witness, and its controller was slow to store the failover. The writer was deposed, `status` there called that a stalemate, and
`failover --vouch-peer-dead` went ahead although the standby answered. Both clusters then opened.

## Cause

`Stalemate` took a cluster in a hold for one that would never write by itself.

## Fix

It no longer does, so the deposed writer is told to rejoin.

## Test

`SynchronousTest.aWriterThatAHoldHasDeposedCannotBeVouchedBack`, which fails without the fix.
