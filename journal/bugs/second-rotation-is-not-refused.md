# A second new password within 15 minutes is neither refused nor named

State: open
Found by: a model that tried the [standby's turn](all-on-the-cluster.md) on three brokers a side

An administrator's password was replaced on the standby, and then on the writer, as the refusal asks. The writer then took a further password at once, although the standby had not had that one.
So the standby goes on accepting a password that the writer has withdrawn, and `check` there named nothing 2 s and 7 s later.

## Cause

`OwnChanges#miss` lets one change on the standby answer for every change on the writer in the next 15 minutes.

## A way to fix it

Count the standby's change only if it is later than the writer's previous one. A client that repeats its request after a lost answer would then be refused, which needs thought. Not built.
