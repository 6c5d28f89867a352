# A flip ends a transaction that holds only an unlinked topic's offsets

IDs: bflip3-1, 0.5.0 K60
State: fixed
Found by: a model testing the fixes of the flips

## How it showed

The link had some topics and all groups. An application used only unlinked topics, and its transaction held only offsets so far. After a switchover its commit failed, and it had to abort.
For a moment the [check for split transactions](transaction-split-by-an-alter.md) also refused the switchover for it.

## Cause

Both clusters must agree on whose a transaction is, so that is stored when it begins. Transaction version 1 then names only the group, and a link of all topics stores nothing.

## Fix

Such a transaction no longer holds up a switchover, and the rejoin aborts its offsets, which used to stay open. Since 0.5.1 [the owner is stored again](../one-owner.md) once the offsets' topics are known, and the flip leaves it alone.

## Test

`cases/links/split_transaction.py` ends with it.

## Cost

None.
