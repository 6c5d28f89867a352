# Group offsets can wait behind records on a slow lane

IDs: K22
State: open
Found by: a model testing the system at full size

## How it showed

Once, under overload, a failover undid commits that were 5 to 9 s old.

## Cause

[A shadow shares its lane](../lanes.md#a-shadow-on-a-slow-lane) until that lane is congested, or one of its partitions hears of lag.

## Fix

None. A lane of their own at all times would end it, at the price of one more stream between each pair of brokers. It was not built, since nothing here could show that it helps.

## Test

None: no way is known to make a lane slow without its noticing, short of overloading a full-size pair.
