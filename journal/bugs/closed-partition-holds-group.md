# A closed partition held up a member's other partitions

IDs: clients-8, 0.5.0 K170
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing consumers and groups

## How it showed

A Java member read nothing from an open partition, and the admin client left the closed one out of a successful listing.

## Cause

The closed partition's offset got `UNSTABLE_OFFSET_COMMIT`. The consumer then repeats its whole request, and the admin client drops the partition.

## Fix

A Java member gets the offset with an epoch that no record has, so it waits at the leader and is sent back to the cut there. Its commits of that offset are stored, and lowered with the cut. Any other Java request fails whole.
An answer without an epoch was dropped by reasoning: the member would skip if the partition opened short. librdkafka's members get only offsets that the point covers; that was not run.

A consumer that uses `assign()` still waited for all its offsets (K170). It is now answered like a member if it asks for stable offsets, as consumers do, and the point covers its offset.
An offset that is not covered may lie past the cut to come, and such an application may seek to it without its epoch. Only a lossy failover withholds offsets at all.

## Test

`cases/groups/closed_partition.py`, which is expected to fail only for the cost below.

## Cost

A consumer that uses `assign()` still waits for all the offsets that it asks for at once, if the point does not cover the one in the closed partition.
