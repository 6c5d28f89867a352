# A restored topic got the offsets of its successor

IDs: op3-4, 0.5.0 K54
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing the operator's tools

## How it showed

On Kafka 4.3 a topic was deleted and made again behind a cut line. An exactly-once group stood at 20 in the old one and committed 80 in the new one. `restore-topic` gave it 80.

## Cause

Kafka 4.3 stores a transaction's offsets without a topic ID. Such a commit counted if it was older than the standby's notice of the deletion.

## Fix

Kafka removes every offset of a deleted topic. So a commit without an ID counts only if a removal follows it (`LastOffsets`). While the shadow is not known to reach past the deletion, the lower of the two counts.

If the successor was deleted too before the standby heard, the log is that of a topic with a predecessor. So the lowest counts among the commits that were removed over 5 s before the standby heard.
The first form lacked those 5 s. A model reading it saw that a healthy asynchronous link would then give a group its offset from before a reset.

On any Kafka, the removal of a group that only read the successor could also date the deletion, and so cost the topic's own groups their offsets. It no longer does.

**Left, on Kafka 4.3 and an unprotected link:** a group that only ever read the successor keeps that offset. So does any group if the successor went in those 5 s.
And after a deletion that was heard late, a group that had been deleted earlier, or had read a predecessor, can get that lower offset and read again.

## Test

`LastOffsetsTest`, whose tests of the second deletion failed before; the first remainder is its expected failure. The tester's script ran on Kafka 4.3.2, but the second deletion was not staged on processes.

## Cost

On Kafka 4.3, a transaction's offset is missing from the restored topic if the writer's coordinator never removed it.
