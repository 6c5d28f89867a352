# A version 1 producer aborts for ever after the writer's unclean election

IDs: K43
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

In 2 of 10 drills, 180 to 600 aborts in a row. It was not run again, nor on stock Kafka.

## Cause

The refusals are Kafka's own. The Java client takes a new epoch only if "out of order" arrives before its commit begins.

## Fix

None was tried. Calling `flush` first should avoid it.

## Test

None was built.

## Cost

None.
