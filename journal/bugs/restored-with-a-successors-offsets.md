# A restored topic got the offsets of its successor

IDs: op3-4
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing the operator's tools

## How it showed

On Kafka 4.3 a topic was deleted and made again behind a cut line. An exactly-once group stood at 20 in the old one and committed 80 in the new one. `restore-topic` gave it 80.

## Cause

Kafka 4.3 stores a transaction's offsets without a topic ID. Such a commit counted if it was older than the standby's notice of the deletion.

## Fix

Kafka removes every offset of a deleted topic. So a commit without an ID counts only if a removal follows it (`LastOffsets`). While the shadow is not known to reach past the deletion, the lower of the two counts.

Left over, on Kafka 4.3 only. If the successor was deleted too before the standby heard, its offsets still count: the log is the same as that of a topic with a predecessor.
And a group that only ever read the successor keeps its offset if the standby is still behind when they are collected.

## Test

`LastOffsetsTest`, of which one test asserts the first remainder. The tester's script, on Kafka 4.3.2.

## Cost

On Kafka 4.3, a transaction's offset is missing from the restored topic if the writer's coordinator never removed it.
