# A member that is rebalancing at a switchover's fence stalls

IDs: none
State: open
Found by: a model writing the test for [a fix's regression](take-back-expels.md)

## How it showed

In each of 24 librdkafka groups of two, one member stopped just before a switchover. In 2 of 6 runs one of those that stayed read nothing for the 30 s that were watched. Before that fix it was 1 of 6.

## Cause

Inferred, not traced. The member has given up its partitions when the fence refuses its join. The new writer has the group's last complete generation, and waits a session for the member that left.

## Fix

None was tried. A switchover could leave out the members that the old coordinator no longer has.

## Test

`cases/groups/leave_at_the_fence.py`, expected to fail, as a race. It fails the build if more than four groups stall, as ten did with the regression.

## Cost

None.
