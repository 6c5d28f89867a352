# A Connect worker loops after a failover that lost a config change

IDs: apps-5
State: open
Found by: a model testing applications and frameworks

## How it showed

A worker that started later joined its group 10,433 times in a minute, and never started its tasks.

## Cause

A surviving worker notices the truncation, but keeps the lost changes and their offset in memory, and the leader hands that offset out.

## Fix

None. No answer makes a worker drop that state; padding the topic would end the loop and leave the workers with different configs. The manual says to restart them.
Stock Kafka does the same: after its config topic had lost three connectors, a second Connect 4.4.0 worker joined 6,533 times in 25 s, in one run by hand.

## Test

`cases/producers/connect_lost_config.py`, expected to fail.

## Cost

None.
