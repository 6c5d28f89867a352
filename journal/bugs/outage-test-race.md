# OutageIT raced with the point's sweep

IDs: K68
State: fixed
Found by: a CI run

## How it showed

`pending` was empty for a partly copied partition, and three later cases failed with the throttle still on.

## Cause

The test's. Until a sweep, every ten seconds, has moved the point past its end, the earlier whole copy rightly opens.

## Fix

The test waits until a dry run lists the partition, and then asserts what it did before. It lifts the throttle whatever happens.

## Test

`OutageIT`. The race was not staged again.

## Cost

Up to ten seconds of test time.
