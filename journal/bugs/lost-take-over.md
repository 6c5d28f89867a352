# A fenced instance goes on when its successor's start is lost

IDs: K17
State: open after a lossy failover
Found by: a model testing producers, transactions and Streams

## How it showed

A second instance started while the line was cut. After the failover the first one aborted, and committed.

## Cause

The new writer holds the same bytes, and gets the same requests, whether or not that start happened.

## Fix

None is possible there: without the start the instance must go on. The old writer could hold each start until the standby has it, but then no
producer could start while the standby is away. The witness stores nothing. The successor fences the other as soon as it arrives.

A synchronous link does hold each start, with [one exception](../stale-shadows.md#left) on a link of some topics.

## Test

`cases/producers/lost_take_over.py`, expected to fail.

## Cost

None.
