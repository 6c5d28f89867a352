# The drill blames a switchover for an error that an earlier unclean election left

State: open
Found by: a model running [`unclean-allowed`](../faults.md)

With `base = smoke`, `mode = sync`, seed 3, and steps that end in `unclean-allowed, switchover`, `open-transaction-goes-on` broke in both runs that got so far. A producer of transaction version 1 got `OutOfOrderSequenceException`.
In both it came before the switchover was ordered, while its command was starting.

The likely cause is that the election took the producer's last acknowledged record in that partition, which it had not written since. The drill allows that after a lossless failover, but not at a switchover. That was not checked against the tear, so the rule is unchanged.
