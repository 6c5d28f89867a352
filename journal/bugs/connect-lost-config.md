# A Connect worker loops after a failover that lost a config change

IDs: apps-5
State: open
Found by: a model testing applications and frameworks

## How it showed

A worker that started later joined its group 10,433 times in a minute, and never started its tasks.

## Cause

A surviving worker notices the truncation, but keeps the lost changes and their offset in memory, and the leader hands that offset out.

## Fix

None was tried. No answer makes a worker drop that state; padding the topic would end the loop and leave the workers with different configs. The manual says to restart them.
It was not run on stock Kafka, where an unclean election should do the same.

## Test

None: the build has no Connect, and the fault is in the worker's memory.

## Cost

None.
