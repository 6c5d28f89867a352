# A lossless failover in the middle of a deletion keeps the topic without its offsets, and tears a commit

IDs: history-1, history-2
State: fixed
Found by: a model that checked a record of clients' requests against the promises

## How it showed

The writer died after it had deleted a topic, and before the standby had. The failover said `lossless: true`, and the topic was there. Its group's confirmed offset was gone, so the next member skipped 40 records.
A transaction that had committed meanwhile was aborted in that topic alone.

## Cause

The writer deleted first. Its coordinators' tombstones, and a commit that was completed without its marker, crossed through the shadows ahead of the deletion.

## Fix

[The standby deletes first](../the-standby-deletes-first.md), which also has the cost.

## Test

`cases/links/writer_dies_in_a_deletion.py` kills the writer before and after the standby's step. On 0.5.0 the offset is gone.
