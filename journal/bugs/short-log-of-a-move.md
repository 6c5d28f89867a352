# A restart finished a move between disks with a short log

IDs: a lead of the tests of moves
State: fixed
Found by: a model that moved replicas under load

## How it showed

A throttled move had caught up once, and the broker had sent the new disk to a slow controller. One more record was confirmed, and the broker crashed. Its restart deleted the record. The standby still had it, so the partition stayed closed. By reading, the same can shorten a standby's copy unnoticed.

## Cause

At its start Kafka takes a move's log for the replica if the controller has noted that disk, and deletes the other. It does not compare their ends. Twinlog doubts no log after the crash of a process.

## Fix

Before Kafka loads its logs, `UnfinishedMoves` gives up such a move if the replica's own log is still there. Kafka then keeps that log, and corrects the controller. This covers linked topics, shadows and internal topics.
Doubting the log instead would close the partition and still lose this copy of the records.

A first staging passed without the fix. With a controller that answers, the broker corrects the note within 150 ms if the move has not ended.

## Test

`logs/move_between_disks.py`.

## Cost

That move must be ordered again, which the broker's log says.
