# A Connect worker loops after a failover that lost a config change

IDs: apps-5
State: open after a lossy failover
Found by: a model testing applications and frameworks

## How it showed

A worker that started later joined its group 10,433 times in a minute, and never started its tasks.

## Cause

A surviving worker notices the truncation, but keeps the lost changes and their offset in memory, and the leader hands that offset out.

## Fix

None. No answer makes a worker drop that state, and the manual says to restart them.

One attempt was run by hand: a tombstone in the config topic for the lost connector, which a broker could tell from the workers' assignments. The loop ended, and both workers served. But a lost change of another
connector's config stayed in the survivor, which went on running it while the later worker showed the old one, and nothing said so. That is worse than the loop, so no broker writes it.

Stock Kafka does the same: after its config topic had lost three connectors, a second Connect 4.4.0 worker joined 6,533 times in 25 s, in one run by hand.

## Test

`cases/producers/connect_lost_config.py`, expected to fail.

## Cost

None.
