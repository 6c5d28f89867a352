# An aborting switchover's leaders wrote markers without a decision

State: fixed
Found by: a model replacing a flip's flags with [one ending](../endings.md)

## How it showed

It never did. [The design](../stale-shadows.md#a-switchover-that-aborts) leaves the aborting to the new coordinators on a synchronous link, and the stored cuts said so.
But until the link opened, the leaders went by the order's flag, and aborted at the cut as well. Each transaction got two markers, and the first could reach the old writer alone.

A failover just then found the transaction open in the old writer's own coordinator, and aborted it, so all agreed. With [kept transactions](../kept-transactions.md) it
would have gone on, and committed without its records. That is by reading.

## Fix

Leaders ask the ending, before and after the opening. They name what is open, as at a lossless failover.

## Test

`flips/failover_after_a_switchover.py` hides the transaction log from the old writer, and finds no marker.
