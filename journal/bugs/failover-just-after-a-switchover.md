# On a synchronous link, a failover just after a switchover is not lossless

State: open
Found by: a model reading the design of the synchronous mode

## Cause

The new writer holds its answers from its first write, and the old one gives receipts while it still rejoins. But until that has ended its shadows may lack open
transactions, and it has no recovery point. So the verdict is a doubt, and with `--accept-loss` the cut can drop commits that were receipted.

## Fix

None yet. See [what is left](../protection-states.md#left-to-do).

## Test

`SynchronousTest.anOldWriterThatHasNotRejoinedCannotFailOverWithoutLoss` shows the refusal, and fails once it is mended. The dropped commits were reasoned, and not staged.
