# A group whose members are rejected shows no offsets

State: fixed
Found by: a model that staged a rejected group in a settlement, in one run

## How it showed

The new writer's `__consumer_offsets` had a `max.message.bytes` below the size of one classic group's record. After a switchover that group, which had committed 3, showed no offset. Its consumers would start by `auto.offset.reset`. Another group kept its offset.

## Cause

By reading, and borne out by the fix: `Settlement#install` writes the group's tombstone and then its members, which Kafka may put in separate batches. If only the second is rejected, the offsets are left without a group, and Kafka shows none.
The settlement that [waits once](../tails-of-a-flip.md) did not change those steps, so 0.5.1 probably has it too.

## Fix

After the dismissal, `Settlement#installMembers` writes a plain group where offsets are left without one.

## Test

`groups/too_large_to_carry.py` failed before the fix, and passes with it.
