# A kept transaction can commit without its offsets

State: open; found by reading, and not run
Found by: a model that read the code of kept transactions

## What happens

A transaction of a kept ID holds offsets, and `link alter` drops their topic or group while it is open. A lossless failover follows before it ends.
Its records are in the link, so it goes on, but those offsets did not cross. It can then commit without them, and its input is read again once that topic is written on the new writer.

## Cause

`KeptTransactions#goesOn` sees only the partitions that the coordinator lists, and not whose offsets they hold. A switchover asks the writer's group coordinators, and refuses. After a failover they are gone.

## A way to fix it

Have `link alter` wait for the open transactions that hold offsets on what it drops, or store with the link when names last left it, and keep no transaction with offsets that began before.
