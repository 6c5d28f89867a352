# A share group's test failed once, and then waited for a stored start offset

IDs: K64
State: no bug
Found by: a model testing share groups

## How it showed

After a switchover, a share group in `ConsumersIT` got more records again than the test allowed.

## Cause

Read in Kafka's `SharePartition`: an acknowledgement is stored with the start offset from before it, and only then does the leader move its own.
So the stored one trails by one acknowledgement, which can cover a whole batch. The test's member had acknowledged such a batch, and gone idle. The failure itself was not repeated.

## Fix

None. Those records lie beyond the stored start offset, and the manual says that they are delivered again. None is skipped.
The leader's own offset is not used: after an operator has reset the group, a leader can still hold the one from before, and the group would skip.

## Test

`ConsumersIT` keeps its wait, which brings about the state that its bound is for. Its check for skips was never eased.
