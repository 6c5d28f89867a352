# Compaction took a piece of the quarantine whose first append landed late

IDs: none
State: fixed
Found by: a model testing the quarantine; staged again from a hint

## How it showed

The connection between two brokers of an old writer broke under a piece, and delivered it after its retry. After compaction the export had 540 of 720 records, and said that the rest was purged.

## Cause

The index names a piece by the offset of its retry. Both copies have one key, so compaction kept the late one.

## Fix

Each append says how often its sender has given up, and for which leader epoch it is. The leader refuses one that is behind in either (`AppendFence`).
It holds once both brokers run 0.3.1; an earlier release ignores the field.

## Test

`by-hand/late_piece.py`, and `AppendFenceTest` for the rule.

## Cost

After a failed append, the broker's other appends on their way to that partition may be refused once, and are repeated after 100 ms.
