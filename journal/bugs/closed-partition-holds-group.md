# A closed partition held up a member's other partitions

IDs: clients-8
State: fixed
Found by: a model testing consumers and groups

## How it showed

A Java member read nothing from an open partition, and the admin client left the closed one out of a successful listing.

## Cause

The closed partition's offset got `UNSTABLE_OFFSET_COMMIT`. The consumer then repeats its whole request, and the admin client drops the partition.

## Fix

A Java member gets the offset with an epoch that no record has, so it waits at the leader and is sent back to the cut there. Its commits of that offset are stored, and lowered with the cut. Any other Java request fails whole.
An answer without an epoch was dropped by reasoning: the member would skip if the partition opened short. librdkafka's members get only offsets that the point covers; that was not run.

## Test

`cases/groups/closed_partition.py`.

## Cost

Java consumers that use `assign()` still wait for all the offsets that they ask for at once.
